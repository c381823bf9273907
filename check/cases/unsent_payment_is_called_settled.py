# Verdict: holds (connector)
"""A hub has lost touch while it sent a payment with the id 000123, which never reached the ledger. It asks for that
payment's status, in JSON and as a pacs.028. Another bank, which numbers its payments in the same way, has paid it one
cent under its own 000123.

Promised (docs/connector.md): `status` needs only "the payment's `id`", and gets 404 if it "found no payment".
docs/payment-ids.md: "each member has its own" ids.
What happens: with no payer named, the other bank's payment is taken for the one that is meant. The answer is 200,
`settled` or ACSC, and names no payer and no amount, so the hub cannot tell, and never sends its payment.
Any answer but `settled` passes, and so does one that names member 3. With --control the other bank's id differs.
"""

import json

from files_kit import CONTROL, Office, message, tag, verdict
from hub_kit import Hub, payment

office = Office(replicas=1).open()
hub, other = Hub(office, 1), Hub(office, 3)
assert other.post(payment("transfer", "000999" if CONTROL else "000123", "0.01", 301, 101))[1] == "settled"

_, status, said = hub.post({"type": "status", "id": "000123"})
faults = [status == "settled" and str(json.loads(said).get("payer")) != "3" and "JSON says settled"]
original = tag("OrgnlGrpInf", tag("OrgnlMsgId", "OURS-77") + tag("OrgnlMsgNmId", "pacs.008.001.08"))
enquiry = message(
    "pacs.028.001.03", "FIToFIPmtStsReq", "ASK-1", "", tag("TxInf", original + tag("OrgnlTxId", "000123"))
)
_, status, said = hub.post(enquiry)
faults += [status == "settled" and "<MmbId>3<" not in said and "the pacs.002 says ACSC"]
assert office.gained(101) == 1
verdict(*(it and f"{it} of a payment that member 1 never made" for it in faults))
