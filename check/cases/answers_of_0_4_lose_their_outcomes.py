# Verdict: holds (connector)
"""0.4.0's connector carries out two messages, and this release's gets the same bytes. With --control 0.4.0's does.

1. A camt.029 whose assignee is the clearing system, by a number that is no member's. Any such number
   was taken for the payer, so even a new one got 422.
2. A pacs.002 with no payer, where another bank once made a plain transfer under that TxId.
"""

from files_kit import CONTROL, Office, agent, now, pacs_002, program_of, tag, verdict
from hub_kit import Hub, credit_transfer, originals, payment

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A")
payer, old = Hub(office, 1), Hub(office, 2, program_of("0.4.0"))
new = old if CONTROL else Hub(office, 2)
payer.sent(credit_transfer("1"), "settle=true")
Hub(office, 3).sent(payment("transfer", "T-2", "0.01", 301, 201))
payer.sent(credit_transfer("2"))
assignment = tag("Id", "R") + tag("Assgnr", agent("Agt", 2)) + tag("Assgne", agent("Agt", 999)) + tag("CreDtTm", now())
refused = tag("CxlStsId", "R") + originals("1") + tag("TxCxlSts", "RJCR") + tag("CxlStsRsnInf/Rsn/Cd", "CUST")
body = tag(
    "RsltnOfInvstgtn", tag("Assgnmt", assignment) + tag("Sts/Conf", "RJCR") + tag("CxlDtls/TxInfAndSts", refused)
)
messages = {
    "camt.029": f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.029.001.09">{body}</Document>',
    "pacs.002": pacs_002("S", [originals("2") + tag("TxSts", "ACCP")]),
}
assert all(old.post(it, "format=json")[0] == 200 for it in messages.values())
codes = {name: new.post(it, "format=json")[0] for name, it in messages.items()}
verdict(*(code != 200 and f"the {name} that 0.4.0 carried out gets {code}" for name, code in codes.items()))
