# Verdict: holds (connector)
"""Member 1 pays member 2 with the TxId 000123. Member 3 then pays it as much under the same TxId, and writes member 1
as the DbtrAgt of its details, with a ClrSysId that is one space. Member 2's hub returns member 3's payment with a
pacs.004 that repeats its TxId, EndToEndId, amount and DbtrAgt, as the manual says to name the payer.

Promised (docs/files-parties.md): an agent is the payer's word "unless your directory shows [it] to be wrong".
docs/files.md: "To name the payer, give ... OrgnlTxRef/DbtrAgt". A return goes back to the bank that paid.
What happens: the writer takes the agent for another scheme's, and passes it on. The reader takes a blank scheme for
none, and so the agent for member 1, whose sound payment is returned. With --control the agent has no ClrSysId.
"""

import json
import re
from pathlib import Path

from files_kit import CONTROL, Office, euros, pacs_004, redated, tag, verdict
from hub_kit import Hub, payment, repeating
from kestrel import payment_id_of

office = Office(replicas=1).open()
honest, payee = Hub(office, 1), Hub(office, 2)
assert honest.post(payment("transfer", "000123", "700.00", 101, 201))[1] == "settled"

number = {"MmbId": "1"} | ({} if CONTROL else {"ClrSysId": {"Cd": " "}})
details = {"$iso20022": 1, "PmtId": {"TxId": "000123"}, "DbtrAgt": {"FinInstnId": {"ClrSysMmbId": number}}}
Path("details").write_text(json.dumps(details))
id = payment_id_of("transaction\0" + "000123")
office.run(f"transfer --from 301 --to 201 --amount 70000 --id {id} --details-file details", 3)

told = payee.events("format=iso")[-1][1]
print("The payee is told of", agent := re.search("<DbtrAgt>.*?</DbtrAgt>", told)[0])
back = tag("RtrId", "R-1") + repeating(told, "EndToEndId", "TxId", "UETR") + euros("OrgnlIntrBkSttlmAmt", "700.00")
back += euros("RtrdIntrBkSttlmAmt", "700.00") + tag("RtrRsnInf/Rsn/Cd", "AC04") + tag("OrgnlTxRef", agent)
in_dollars = back.replace('<OrgnlIntrBkSttlmAmt Ccy="EUR"', '<OrgnlIntrBkSttlmAmt Ccy="USD"')
assert payee.post(redated(pacs_004("RETURN-0", [in_dollars])))[0] == 422
payee.post(redated(pacs_004("RETURN-1", [back])))
verdict(
    office.gained(101) != -70000 and "the return of member 3's payment has undone member 1's",
    office.gained(301) != 0 and "member 3 was not paid back",
)
