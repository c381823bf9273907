# Verdict: holds (connector)
"""Member 1 pays member 2 with the TxId 000123. Member 3 then pays it as much with no payment id, only a sequence
number, and has 000123 as the TxId of its details. Member 2's hub returns member 3's payment with a pacs.004 that
repeats all that its connector told it: the TxId, the EndToEndId, the amount and the DbtrAgt.

Promised (docs/files-parties.md): the message names its payment "so that an answer can name it". A return goes back to
the bank that paid, or is refused.
What happens: a TxId is checked against the payment's id only if it has one. So this message bears the name of member
1's payment, and no payer, and the return undoes member 1's payment. With --control member 3 gives its payment an id.
"""

import json
import re
import uuid
from pathlib import Path

from files_kit import CONTROL, Office, euros, pacs_004, redated, tag, verdict
from hub_kit import Hub, payment, repeating

office = Office(replicas=1).open()
honest, payee = Hub(office, 1), Hub(office, 2)
assert honest.post(payment("transfer", "000123", "700.00", 101, 201))[1] == "settled"
Path("details").write_text(json.dumps({"$iso20022": 1, "PmtId": {"TxId": "000123"}}))
name = f"--id {uuid.uuid4()}" if CONTROL else "--client 5 --seq 1"
office.run(f"transfer --from 301 --to 201 --amount 70000 {name} --details-file details", 3)

told = payee.events("format=iso")[-1][1]
print(
    "The payee is told of",
    re.search("<PmtId>.*?</PmtId>", told)[0],
    agent := re.search("<DbtrAgt>.*?</DbtrAgt>", told)[0],
)
back = tag("RtrId", "R-1") + repeating(told, "EndToEndId", "TxId", "UETR") + euros("OrgnlIntrBkSttlmAmt", "700.00")
back += euros("RtrdIntrBkSttlmAmt", "700.00") + tag("RtrRsnInf/Rsn/Cd", "AC04") + tag("OrgnlTxRef", agent)
payee.post(redated(pacs_004("RETURN-1", [back])))
verdict(office.gained(101) != -70000 and "the return of member 3's payment has undone member 1's")
