# Verdict: holds (connector)
"""Member 3 pays 10.00 to one of member 2's accounts, linked with a fee of 0.05 to another, under one UETR. Member 2's
connector shows a pacs.008 for each. Its hub returns the 10.00 with a pacs.004 that repeats all that it was told, and
names the payer and both accounts.

Promised (docs/returns.md): "A return gives back all or part of a payment that has an id". docs/files.md: a pacs.004
becomes a return. The ledger itself allows this one, as the end of the case shows.
What happens: the lookup finds both legs, and the answer is 422, "name the payer, or the accounts". Neither a message
nor JSON can name accounts, so any payer can make its payment unreturnable. With --control the fee goes to another bank.
"""

import re
import uuid

from files_kit import CONTROL, Office, euros, pacs_004, redated, tag, verdict
from hub_kit import Hub, repeating
from kestrel import Client, Profile, Return, Transfer

office, uetr = Office(replicas=1).open(), uuid.uuid4()
payee = Hub(office, 2)
office.run(f"transfer --from 301 --to 201 --amount 1000 --leg 301:{401 if CONTROL else 202}:5 --id {uetr}", 3)

told = payee.events("format=iso")[0][1]
names = "DbtrAcct", "DbtrAgt", "DbtrAgtAcct", "CdtrAgt", "CdtrAgtAcct", "CdtrAcct"
original = "".join(re.search(f"<{it}>.*?</{it}>", told)[0] for it in names)
back = tag("RtrId", "R-1") + repeating(told, "EndToEndId", "TxId", "UETR", "ClrSysRef")
back += euros("OrgnlIntrBkSttlmAmt", "10.00") + euros("RtrdIntrBkSttlmAmt", "10.00") + tag("OrgnlTxRef", original)
code, status, _ = payee.post(redated(pacs_004("RETURN-1", [back])))
if status != "settled":
    with Client(Profile.load(office.dir / "cluster.toml"), office.key(2).read_text(), deadline_s=60) as bank:
        assert bank.pay(uuid.uuid4(), Return(Transfer(201, 301, 1000), 3, uetr, "AC04")).settled
verdict(status != "settled" and f"a return that the ledger allows gets {code} from the connector")
