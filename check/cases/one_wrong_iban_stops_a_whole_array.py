# Verdict: fails (connector)
"""A hub sends an array of three transfers. One customer has mistyped an IBAN.

Promised (docs/connector.md): "an array of up to 10,000 that each stand alone. Each is answered with its `id`, `status`
and `place`", and "In an array, 422 speaks only of the `invalid` instructions".
What happens: the whole array gets 400, with one line of text, and the two sound payments are not made. The same goes
for a bank that the directory lacks, a name or a reference that is too long, and an amount of zero.
With --control the second is invalid in a way that is found later, by a time that is an hour ahead.
"""

from datetime import UTC, datetime, timedelta

from files_kit import CONTROL, verdict
from hub_kit import PAYEES_IBAN, between_customers, two_banks

office, payer, payee = two_banks()
array = [between_customers("transfer", f"T-{nth}") for nth in range(3)]
if CONTROL:
    array[1]["instructed"] = (datetime.now(UTC) + timedelta(hours=1)).isoformat()
else:
    array[1]["creditor"]["account"] = PAYEES_IBAN[:-1] + "9"
code = payer.post(array)[0]
paid = office.gained(201)
verdict(paid != 2000 and f"the array gets {code}, and its two sound transfers pay {paid} cents")
