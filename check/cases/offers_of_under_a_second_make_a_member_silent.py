# Verdict: holds (directory)
"""Member 2 has three offers of an hour open, which are a moment old. Another member makes it three offers of 1 ms,
which nobody could answer, and they expire.

Promised (docs/directory.md): a member is silent "once it has answered no offer for a minute, or has let three expire in
a row. Offers of under a second do not count."
What happens: the short offers' expiries are counted against the long offers, and the alert's metric rises at once.
With --control the short offers are left out.
"""

from desk import PATIENT
from known_kit import IS_CONTROL, Site, new_id, until, verdict
from operator_kit import comes_true, metric

site = Site(replicas=1, accounts=1).open()
for payer, lifetime_ms in [(1, 3_600_000)] * 3 + [(3, 1)] * 3 * (not IS_CONTROL):
    offer = f"offer make --from {payer}01 --to 201 --amount 5 --lifetime-ms {lifetime_ms} --id {new_id()}"
    site.run(f"{offer} {PATIENT}", payer)
until("the short offers to expire", lambda: IS_CONTROL or metric(site, "offers_expired_total") == 3)
verdict(comes_true(lambda: metric(site, "silent_members"), 20) and "a member is called silent for offers of 1 ms")
