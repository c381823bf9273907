# Verdict: holds (connector)
"""A bank that uses ISO 20022 pays with a pacs.008 that has an EndToEndId and a TxId, and no UETR. A bank that uses
JSON returns part of it and refuses a recall, naming the payment by the `id` of its event.

Promised (docs/first-payment.md): "Either bank may use either form, whatever the other uses", and a payment is named by
"either form of its `id`". docs/connector.md: `incoming.returned` is a pacs.004, by which a bank finds its payment.
What happens: the payer's pacs.004 and camt.029 give as OrgnlTxId the ledger's hash of the TxId, and have no
OrgnlEndToEndId. So they hold nothing that the payer sent. With --control the payee names the payment by its TxId.
"""

from files_kit import CONTROL, now, parse, verdict
from hub_kit import credit_transfer, two_banks

office, payer, payee = two_banks()
payer.sent(credit_transfer("1"), "settle=true")
about = {"instructed": now(), "payer": "1", "payment": "T-1" if CONTROL else payee.last("incoming.settled")["id"]}
payee.sent({"type": "return", "id": "R-1", "amount": "4.00", "currency": "EUR", "reason": "AC04"} | about)
payee.sent({"type": "refuse_recall", "id": "R-2", "reason": "CUST"} | about)

faults = []
for name in "incoming.returned", "outgoing.recall_refusal":
    stated = {it.tag: it.text for it in parse(payer.last(name, "")).iter() if it.tag.startswith("Orgnl") and it.text}
    print(name, stated)
    if stated.get("OrgnlTxId") != "T-1" and stated.get("OrgnlEndToEndId") != "E-1":
        faults.append(f"{name} names the payment T-1 only as {stated}")
verdict(*faults)
