# Verdict under rules 9999: holds (files)
"""A customer's pain.001 whose payments have UETRs is paid through the connector. The table of ids forgets it, and it
passes retention. The customer's system then sends it again with a new CreDtTm.

docs/files.md: the ledger remembers the last 1,024 files and refuses those whatever their dates; only messages between
banks are left out. With --control the first run is by `file send`.
"""

import time
import uuid

from files_kit import CONTROL, Office, credit, day, pain_001, redated, tag, verdict
from hub_kit import Hub
from rust_kit import pass_retention

office = Office(replicas=1).open()
hub = Hub(office, 1)
row = credit("3.00", 201, 2, "WAGE-1").replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")
message = redated(pain_001("WAGES-01", 101, 1, [row], when=f"<Dt>{day(-2)}</Dt>"))
if CONTROL:
    office.sent("message", message, 1)
else:
    assert hub.post(message)[0] == 200
assert office.gained(201) == 300
office.fill_the_table_of_ids()
pass_retention(office, office.next_height())
time.sleep(1)
if CONTROL:
    office.send("message", redated(message), 1)
else:
    hub.post(redated(message))
verdict((paid := office.gained(201)) != 300 and f"{paid} cents are paid in place of 300")
