# Verdict: holds (reconciled)
"""After a recovery, a hub makes a new pacs.008 whose CreDtTm has no offset, as ISO 20022 allows and many hubs write it.

Promised: only an instruction that is older than the recovery is a conflict. What happens: its time is read as that of
UTC+14, so every such message gets 409 for up to 14 hours (26 in the west). With --control there is no recovery.
"""

import os
import time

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
code = post(hub, new("B", now().removesuffix("Z")), "format=json")[0]
verdict(code != 200 and f"a message that was made after the recovery gets {code}")
