# Verdict: holds (connector)
"""A pacs.008 has two lines of remittance text, `Invoice 17` and `250 less the deposit`. The payee reads JSON.

Promised (docs/first-payment.md): "Either bank may use either form, whatever the other uses." docs/connector.md: a
payment's `text` is "the payer's word".
What happens: `text` is `Invoice 17250 less the deposit`, which names another invoice. With --control it is one line.
"""

from files_kit import CONTROL, tag, verdict
from hub_kit import between_customers, credit_transfer, two_banks

office, payer, payee = two_banks()
lines = ["Invoice 17 250 less the deposit"] if CONTROL else ["Invoice 17", "250 less the deposit"]
payer.sent(credit_transfer("1", tag("RmtInf", "".join(tag("Ustrd", it) for it in lines))), "settle=true")
text = payee.last("incoming.settled")["text"]
long = "Invoice 17 " * 30
payer.sent(between_customers("transfer", "T-2", text=long))
verdict(
    text != "\n".join(lines) and f"{lines} arrives as {text!r}",
    payee.last("incoming.settled")["text"] != long and "a long text in JSON is changed",
)
