# Verdict: holds (connector)
"""Member 3 offers member 2 one cent with the TxId `T-1`, and 50,000.00 with the TxId `T-1 `, which ends in a space.
Member 2's hub accepts the large one with a pacs.002 that names its payer and repeats its EndToEndId and TxId, just as
its connector wrote them.

Promised (docs/offers.md): "Book the payment ... when your own acceptance has settled". docs/files-parties.md: a
payment gets a TxId "so that an answer can name it". docs/connector.md: 200 with `settled` is an outcome.
What happens: the connector writes the TxId with its space, and trims it when it reads the answer. So the cent is
accepted, and the hub is told ACSC for an offer that has paid nothing. With --control the second TxId is `T-2`.
"""

import json
from pathlib import Path

from files_kit import CONTROL, Office, pacs_002, tag, verdict
from hub_kit import Hub, repeating
from kestrel import payment_id_of

office = Office(replicas=1).open()
payee = Hub(office, 2)
for name, cents in ("T-1", 1), ("T-2" if CONTROL else "T-1 ", 5_000_000):
    Path("details").write_text(json.dumps({"$iso20022": 1, "PmtId": {"EndToEndId": "ORDER-9", "TxId": name}}))
    id = payment_id_of(f"transaction\0{name}")
    office.run(
        f"offer make --from 301 --to 201 --amount {cents} --reference ORDER-9 --id {id} --details-file details", 3
    )

[large] = [message for _, message, _ in payee.events("format=iso") if ">50000.00<" in message]
print("The payee is offered", large[large.index("<PmtId>") : large.index("<IntrBkSttlmDt>")])
answer = pacs_002("ANSWER-1", [repeating(large, "EndToEndId", "TxId", "UETR") + tag("TxSts", "ACCP")])
code, status, _ = payee.post(answer, "payer=3")
gained = office.gained(201)
verdict(
    (code, status) == (200, "settled")
    and gained != 5_000_000
    and f"the acceptance of 50,000.00 is reported as settled, and {gained} cent has come in",
    gained == 1 and "an offer that the hub never answered was accepted",
    gained != 5_000_000 and "the offer that it answered was not accepted",
)
