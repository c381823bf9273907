# Verdict: holds (known)
"""At noon UTC it is tomorrow in the far east. A program that says so can close that date, and so can the command.

With --control the command closes it first.
"""

import datetime
import time

from desk import PATIENT
from kestrel import Client, Invalid, Profile, close_day
from known_kit import IS_CONTROL, Site, verdict

DAY_S = 86_400
to_noon_s = int(DAY_S // 2 - time.time()) % DAY_S + 1
tomorrow = datetime.datetime.fromtimestamp(time.time() + to_noon_s + DAY_S, datetime.UTC).date()
site = Site(replicas=1)
site.start(0, skew_s=to_noon_s)
site.bootstrap()
operator = Client(Profile.load(site.dir / "cluster.toml"), site.key(0).read_text(), deadline_s=60)
try:
    operator.submit(1, 1, close_day(tomorrow))
    verdict("a close that was not confirmed was recorded")
except Invalid as error:
    assert "ahead_of_utc" in str(error), error

command = f"day close {tomorrow} --ahead-of-utc {PATIENT}"
if IS_CONTROL:
    site.run(command)
closed = operator.submit(1, 1, close_day(tomorrow, ahead_of_utc=True))
site.run(command, exits=3)
verdict(closed.settled == IS_CONTROL and f"the confirmed close ended as {closed}")
