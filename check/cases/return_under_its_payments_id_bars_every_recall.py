# Verdict: holds (connector)
"""Member 1 pays 1,000.00 under a UETR. The payee returns one cent, and gives that return the same UETR as its own id,
which is allowed. Member 1 then recalls the payment as JSON and as a camt.056, and asks for its status, naming itself.

Promised (docs/payment-ids.md): "each member has its own" ids. docs/files.md: "A camt.056 recalls payments", and a
pacs.028 "reports how each payment stands". No member can stop another's requests.
What happens: the search also gives the return, which is taken for a second payment with that id. All three get 422
with the advice to name the payer, which they do. So a payee can make any payment unrecallable for one cent.
With --control the return has an id of its own.
"""

import uuid

from files_kit import CONTROL, Office, agent, now, tag, verdict
from hub_kit import Hub, payment

office, uetr = Office(replicas=1).open(), str(uuid.uuid4())
payer, payee = Hub(office, 1), Hub(office, 2)
assert payer.post(payment("transfer", uetr, "1000.00", 101, 201))[1] == "settled"
office.run(f"return {uetr} --amount 1 --reason AC04 --id {uuid.uuid4() if CONTROL else uetr}", 2)

assignment = (
    tag("Id", "CASE-2") + tag("Assgnr", agent("Agt", 1)) + tag("Assgne", agent("Agt", 2)) + tag("CreDtTm", now())
)
recalled = tag("CxlId", "R-2") + tag("OrgnlUETR", uetr) + tag("CxlRsnInf/Rsn/Cd", "FRAD")
requests = {
    "a recall in JSON": {"type": "recall", "id": "R-1", "instructed": now(), "payment": uetr, "payee": 2},
    "a camt.056": tag("Document/FIToFIPmtCxlReq", tag("Assgnmt", assignment) + tag("Undrlyg/TxInf", recalled)),
    "a request for its status": {"type": "status", "id": uetr, "payer": 1},
}
faults = [f"{name} gets {code}" for name, it in requests.items() if (code := payer.post(it)[0]) != 200]
recalls = sum(kind == "incoming.recall" for kind, _, _ in payee.events())
verdict(*faults, recalls != 2 and f"the payee has {recalls} of 2 recalls")
