# Verdict: holds (connector)
"""Member 3 offers under member 1's TxId, and gives its DbtrAgt its own BIC with Othr/Id 1 of the scheme KestrelMember.
The payee reads that at a connector of 0.4.0, and answers at this release's, repeating the DbtrAgt.

Promised (docs/files.md): "Repeating the DbtrAgt of the message that you were given always names its payer".
What happens: Bank::of_payer prefers Othr to a listed BIC, and member 1's offer is accepted. With --control 0.4.0
answers.
"""

import re

from files_kit import CONTROL, Office, iban, interbank, pacs_002, pacs_008, program_of, tag, verdict
from hub_kit import PAYEES_IBAN, Hub, credit_transfer, originals

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", "3,301,,GAMMFRPP")
old = Hub(office, 2, program_of("0.4.0"))
Hub(office, 1).sent(credit_transfer("3"))
bank = tag("BICFI", "GAMMFRPP") + tag("Othr", tag("Id", 1) + tag("SchmeNm/Prtry", "KestrelMember"))
ids = tag("EndToEndId", "E-3") + tag("TxId", "T-3")
Hub(office, 3).sent(pacs_008("M3", [interbank(ids, "50000.00", iban(31), bank, PAYEES_IBAN, "BETANL2A")]))
agent = re.search("<DbtrAgt>.*?</DbtrAgt>", old.last("incoming.offered", ""))[0]
(old if CONTROL else Hub(office, 2)).post(
    pacs_002("S", [originals("3") + tag("TxSts", "ACCP") + tag("OrgnlTxRef", agent)])
)
verdict(office.gained(101) and "the acceptance of member 3's 50,000.00 has accepted member 1's 10.00")
