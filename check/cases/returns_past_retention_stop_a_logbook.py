# Verdict: holds (known)
"""Among its payments, a logbook sends returns of payments that are past retention, 1,100 in all.

docs/payment-ids.md says that the logbooks need no `since`, and that too old means that "the history that could hold the
id is past retention". Each such return is too old and leaves its number unused, so it costs a range. Beyond 1,024
ranges the logbook can pay no new name. Release 0.2.0 recorded a refusal, and left no gap.
With --control the floor stays, and the returns settle.
"""

from collections import Counter

from kestrel import Client, Decision, Logbook, Profile, Transfer
from known_kit import IS_CONTROL, Site, new_id, until, verdict

site = Site(replicas=1).open()
site.ask(f"transfer --from 101 --to 201 --amount 5000 --id {(paid := new_id())}", 1)
bank = Client(Profile.load(site.dir / "cluster.toml"), site.key(2).read_text(), deadline_s=30)
payment = bank.received(paid)
if not IS_CONTROL:
    site.raise_floor(site.next_height())
    until("the floor", lambda: site.api(0, "/v1/feed?from_earliest=true")["next"]["height"] != "1")
with Logbook(bank, 7, "logbook") as logbook:
    ends = Counter()
    for day in range(110):
        kinds = {"refund": payment.returning("FOCR", 1), "invoice": Transfer(202, 301, 1)}
        names = [(f"{kind}-{day}-{nth}", it) for nth in range(10) for kind, it in kinds.items()]
        ends.update(type(it).__name__ for it in logbook.submit_many(names))
    print(ends)
with Logbook(bank, 7, "logbook") as logbook:
    [end] = logbook.submit_many([("wages", Transfer(202, 401, 9))])
verdict(not isinstance(end, Decision) and f"a new name ends as {end!r}, and has paid {site.gained(401)}")
