# Verdict: holds (reconciled)
"""After a recovery, a hub makes a new pacs.008 whose CreDtTm has no offset, as ISO 20022 allows and many hubs write it.

Its bytes are also those of a message from the east that was refused before the recovery. So it must be paid once the hub
has named the recovery, or if no zone makes it older, and not otherwise. With --control there is no recovery.
"""

import os
import time
from datetime import UTC, datetime, timedelta

from after_recovery_kit import lose_two, post
from files_kit import CONTROL, Office, interbank, now, pacs_008, redated, tag, verdict
from hub_kit import Hub

os.environ["TZ"] = "UTC0"
office = Office(replicas=3).open()
office.next_height()
if not CONTROL:
    office.stop(2)
    lose_two(office)
office.next_height()
time.sleep(2)
hub = Hub(office, 1)


def new(name, made):
    ids = tag("EndToEndId", name) + tag("TxId", name)
    return redated(pacs_008(name, [interbank(ids, "7.00", 101, 1, 201, 2)]), made)


assert post(hub, new("A", now()), "format=json")[0] == 200
local, timeline = new("B", now().removesuffix("Z")), office.api(0, "/v1/clients/0").get("timeline", 0)
eastmost = new("C", f"{datetime.now(UTC) + timedelta(hours=14):%Y-%m-%dT%H:%M:%S.%f}")
codes = [post(hub, *it)[0] for it in ((local, ""), (local, f"after-recovery={timeline}"), (eastmost, ""))]
verdict(codes != [200 if CONTROL else 409, 200, 200] and f"messages that were made after the recovery get {codes}")
