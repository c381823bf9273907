# Verdict: fails (files)
"""`file send` of 0.2.0 has been started for a message, and a connector is given a copy under a new UETR. The old
command comes second here, so that the race always goes that way. See journal/bugs/files/copy-of-an-old-file.md.
"""

import uuid

from files_kit import Office, interbank, pacs_008, program_of, tag, verdict
from hub_kit import Hub

office, uetr = Office(replicas=1).open(), str(uuid.uuid4())
office.previous = program_of("0.2.0")
message = pacs_008("M-1", [interbank(tag("EndToEndId", "E-1") + tag("UETR", uetr), "7.00", 101, 1, 201, 2)])
assert Hub(office, 1).sent(message.replace(uetr, str(uuid.uuid4())), "settle=true")["status"] == "settled"
office.send_by_previous(message, "--settle")
verdict((paid := office.gained(201)) != 700 and f"a message of 7.00 has paid {paid} cents")
