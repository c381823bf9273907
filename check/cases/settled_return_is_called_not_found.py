# Verdict: holds (connector)
"""A hub returns a payment, and asks for the return's status, by its own id and by the id in the answer.

Promised (docs/connector.md): `status` needs "the payment's `id`", and 404 means that it "found no payment. It may be on
its way, so ask or send again". A return has "its own `id`", and docs/export.md counts it among the payments.
What happens: both get 404 for ever, although the return has paid. A pacs.028 about a return gets a clear 400, which
would pass here too. With --control the hub asks about the payment itself.
"""

from files_kit import CONTROL, now, verdict
from hub_kit import between_customers, two_banks

office, payer, payee = two_banks()
payer.sent(between_customers("transfer", "T-1"))
back = {"type": "return", "id": "R-1", "instructed": now(), "payment": "T-1", "payer": "1"}
answer = payee.sent(back | {"amount": "10.00", "currency": "EUR"})
assert answer["status"] == "settled"
id, member = ("T-1", "1") if CONTROL else (answer["id"], "2")
payee.post({"type": "status", "id": "R-1", "payer": "2"})
code, status, _ = payee.post({"type": "status", "id": id, "payer": member})
verdict((code, status) != (200, "settled") and f"the status of a return that has paid gets {code}")
