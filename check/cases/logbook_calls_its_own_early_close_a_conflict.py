# Verdict: holds (found)
"""The operator's Python logbook sends a close with `ahead_of_utc`, which is refused. The same call is made again.

Promised (`Logbook.submit`): calling it again is always safe, and a conflict means a different operation. What happens:
the ledger does not record `ahead_of_utc`, so the logbook takes its own request for another, and raises `Conflict`.
With --control the close lacks that flag.
"""

from kestrel import Client, Conflict, Logbook, Profile, close_day
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1).open()
site.ask("day close 2020-01-01")
operator = Client(Profile.load(site.dir / "cluster.toml"), site.key(0).read_text(), deadline_s=60)
close = close_day("2020-01-01", ahead_of_utc=not IS_CONTROL)
with Logbook(operator, 7, "logbook") as logbook:
    first = logbook.submit("close", close)
    assert first.refusal == "day_already_closed", first
    try:
        again = logbook.submit("close", close)
    except Conflict as error:
        again = error
verdict(again != first and f"the same call gave {first.refusal}, and then {again!r}")
