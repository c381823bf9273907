# Verdict: holds (found)
"""A member names its timeline in the query of a POST, as it does for a GET, and that timeline is not the ledger's.

Promised (docs/timelines.md): a request is recorded in no other timeline than the one it names. What happens: the query
is passed over, and the payment settles. The control names the timeline in the body.
"""

from known_kit import IS_CONTROL, Site, transfer, verdict

site, payment = Site(replicas=1).open(), transfer(101, 201, 7, client=1, seq=1)
if IS_CONTROL:
    print(site.api(0, "/v1/transfers", payment | {"timeline": "5"}))
else:
    print(site.api(0, "/v1/transfers?timeline=5", payment))
assert site.api(0, "/v1/transfers?trace=1", transfer(101, 202, 7, client=2, seq=1))["verdict"] == "settled"
verdict(site.gained(201) != 0 and "a payment that named another timeline has settled")
