# Verdict: holds (connector)
"""A hub sends an array of three transfers. One customer has mistyped an IBAN.

Promised (docs/connector.md): "an array of up to 10,000 that each stand alone. Each is answered with its `id`, `status`
and `place`", and "In an array, 422 speaks only of the `invalid` instructions".
What happens: the whole array gets 400, with one line of text, and the two sound payments are not made. The same goes
for a bank that the directory lacks, a name or a reference that is too long, and an amount of zero.
With --control the second is invalid in a way that is found later, by a time that is an hour ahead.
"""

import json
from datetime import UTC, datetime, timedelta

from files_kit import CONTROL, verdict
from hub_kit import PAYEES_IBAN, between_customers, two_banks

office, payer, payee = two_banks()
array = [between_customers("transfer", f"T-{nth}") for nth in range(3)]
if CONTROL:
    array[1]["instructed"] = (datetime.now(UTC) + timedelta(hours=1)).isoformat()
else:
    array[1]["creditor"]["account"] = PAYEES_IBAN[:-1] + "9"
code, _, said = payer.post(array)
paid = office.gained(201)
if paid != 2000:
    verdict(f"the array gets {code}, and its two sound transfers pay {paid} cents")
assert (code, [it["status"] for it in json.loads(said)]) == (422, ["settled", "invalid", "settled"])
assert len({it["id"] for it in json.loads(said)}) == 3

# Many programs write each field that they have no value for. One that is given twice is still refused.
sparse = between_customers("transfer", "T-3", text=None, reason="", payer=None, lifetime_ms=None)
sparse["debtor"] = {"account": "101", "bic": "", "address": None, "name": ""}
twice = json.dumps(sparse | {"id": "T-4"}).replace('"amount"', '"amount": "20.00", "amount"')
assert payer.post(sparse)[:2] == (200, "settled") and payer.post(twice)[0] == 400
said = payer.post(f"[{json.dumps(sparse)}, {twice}, 7, {json.dumps(sparse | {'text': [0] * 300})}]")[2]
assert [it["status"] for it in json.loads(said)] == ["settled", "invalid", "invalid", "invalid"]
verdict(office.gained(201) != 3000 and "an instruction with absent values was not paid once")
