# Verdict: holds (files)
"""A bank's return has an id of 32 hexadecimal digits in capitals, which is a common way to fit a UUID into a `RtrId`.
Its hub sends the return to the connector as JSON, and again as a pacs.004 with the very same text as its `RtrId`.

Promised (docs/connector.md): "An `id` stands for a `UETR`, `TxId` or `RtrId`, so the same payment in a message is not
paid again." What happens: JSON puts a UUID into small letters before it hashes it, and a pacs.004 does not.
A repeat, a conflict or a refusal would all pass. With --control the id is in small letters.
"""

import sys
import uuid

from connector_kit import Connector
from files_kit import CONTROL, Office, euros, now, pacs_004, redated, tag, verdict

sys.excepthook = lambda *error: (sys.__excepthook__(*error), sys.exit(2))
office, payment, id = Office(replicas=1).open(), uuid.uuid4(), "ab" + uuid.uuid4().hex[2:]
id = id if CONTROL else id.upper()
office.run(f"transfer --from 101 --to 201 --amount 1000 --id {payment}", 1)
hub = Connector(office, 2)
back = {"type": "return", "id": id, "instructed": now(), "payment": str(payment), "payer": 1}
assert hub.send(back | {"amount": "1.00", "currency": "EUR", "reason": "FOCR"}) == (200, "settled")
assert office.gained(201) == 900
row = (
    tag("RtrId", id) + tag("OrgnlUETR", payment) + euros("RtrdIntrBkSttlmAmt", "1.00") + tag("RtrRsnInf/Rsn/Cd", "FOCR")
)
code, _ = hub.send(redated(pacs_004("RETURN-1", [row])), "format=json")
assert code in (200, 409), "the message is sound"
verdict(
    (returned := 1000 - office.gained(201)) != 100 and f"one return of 100 cents, under one id, has moved {returned}"
)
