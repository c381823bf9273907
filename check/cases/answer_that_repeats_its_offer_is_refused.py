# Verdict: holds (connector)
"""Member 1 makes an offer in JSON whose reference ends in a space, as a field of fixed width does. Member 3 makes a
plain one. The payee's hub accepts both in one pacs.002, which repeats each EndToEndId and TxId as they were given to
it.

Promised (docs/first-payment.md): "Either bank may use either form, whatever the other uses." docs/files.md: a pacs.002
is refused if "the OrgnlEndToEndId beside an OrgnlTxId is not that payment's", and here it is.
What happens: the message has the details' EndToEndId, untrimmed, and the answer's is trimmed and compared with the
ledger's reference. So the whole pacs.002 gets 422, and member 3's offer is not accepted either. A payer can do the same
on purpose, with any EndToEndId in its details that is not its reference: see --forged. With --control there is no
space.
"""

import json
import sys
from pathlib import Path

from files_kit import CONTROL, Office, pacs_002, tag, verdict
from hub_kit import Hub, payment, repeating
from kestrel import payment_id_of

office = Office(replicas=1).open()
first, payee, third = (Hub(office, member) for member in (1, 2, 3))
if "--forged" in sys.argv:
    Path("details").write_text(json.dumps({"$iso20022": 1, "PmtId": {"EndToEndId": "INV-17", "TxId": "A-1"}}))
    id = payment_id_of("transaction\0A-1")
    office.run(f"offer make --from 101 --to 201 --amount 100 --reference other --id {id} --details-file details", 1)
else:
    offer = payment("offer", "A-1", "1.00", 101, 201, reference="INV-17" if CONTROL else "INV-17 ", lifetime_ms=600_000)
    assert first.post(offer)[1] == "offered"
assert third.post(payment("offer", "C-1", "5.00", 301, 201, reference="INV-18", lifetime_ms=600_000))[1] == "offered"

offers = [message for kind, message, _ in payee.events("format=iso") if kind == "incoming.offered"]
answers = [repeating(it, "EndToEndId", "TxId", "UETR") + tag("TxSts", "ACCP") for it in offers]
code, _, _ = payee.post(pacs_002("ANSWER-1", answers))
gained = office.gained(201)
verdict(gained != 600 and f"a pacs.002 that repeats its two offers gets {code}, and {gained} of 600 cents are accepted")
