# Verdict: holds (connector)
"""Banks 1 and 3 number their payments alike, and both use the TxId 000123 towards bank 2. The floor passes bank 1's.
Bank 2 then speaks of bank 1's payment in three ways, each with no payer named, as the manual allows:

- its hub repeats the pacs.002 with which it accepted bank 1's offer,
- its hub refuses bank 1's recall, which is retained, with a new camt.029,
- its clerk returns bank 1's payment with `kestrel return ID`.

Promised (docs/first-payment.md): "An answer is as safe to repeat as a payment". docs/payment-ids.md: each member has
its own ids. A pacs.004 is refused here, since "another bank may have used that TxId before the retained history".
What happens: all three reach bank 3's payment. With --control the floor does not rise, and all three are refused.
"""

import json
import time

from files_kit import CONTROL, Office, now, pacs_002, redated, tag, verdict
from hub_kit import Hub, later, payment

site = Office(replicas=3).open()
first, payee, other = (Hub(site, member) for member in (1, 2, 3))
offered = first.post(payment("offer", "000123", "10.00", 101, 201, lifetime_ms=600_000))
id = json.loads(offered[2])["id"]
acceptance = redated(pacs_002("ANSWER-1", [tag("OrgnlTxId", "000123") + tag("TxSts", "ACCP")]))
time.sleep(1)
assert payee.post(acceptance)[:2] == (200, "settled")
floor = site.next_height()
assert first.post({"type": "recall", "id": "R-1", "instructed": now(), "payment": "000123"})[:2] == (200, "notified")
# This is a new payment, which bank 2 has never looked at.
assert other.post(payment("offer", "000123", "5000.00", 301, 201, lifetime_ms=600_000))[:2] == (200, "offered")
if not CONTROL:
    site.raise_floor(floor)
time.sleep(3)

print("The same bytes as before:")
payee.post(acceptance, "format=json")
is_accepted = site.gained(301) == -500_000
if not is_accepted:
    assert payee.post({"type": "accept", "id": "000123", "payer": 3})[:2] == (200, "settled")

print("The refusal of bank 1's recall:")
reason = tag("CxlStsRsnInf", tag("Rsn/Cd", "CUST") + tag("AddtlInf", "Our customer Example Mill keeps the money"))
refusal = tag(
    "Assgnmt", tag("Id", "REFUSAL-1") + tag("Assgne/Agt/FinInstnId/ClrSysMmbId/MmbId", 1) + tag("CreDtTm", now())
)
refusal += tag("Sts/Conf", "RJCR") + tag("CxlDtls/TxInfAndSts", tag("OrgnlTxId", "000123") + reason)
namespace = "urn:iso:std:iso:20022:tech:xsd:camt.029.001.09"
payee.post(f'<Document xmlns="{namespace}">{tag("RsltnOfInvstgtn", refusal)}</Document>', "format=json")
told = {n: [it for it in hub.events() if it[0] == "outgoing.recall_refusal"] for n, hub in ((1, first), (3, other))}
print("Refusals in each bank's stream:", told)

site.attempt(f"return {id} --reason FOCR", member=2)
is_returned = site.gained(301) == 0

print("An offer that is open although the floor has passed it, and then one that no other bank has a twin of:")
assert first.post(payment("offer", "000124", "1.00", 101, 201, lifetime_ms=600_000, instructed=later()))[1] == "offered"
site.raise_floor(site.next_height())
for name in "000124", "000125":
    assert other.post(payment("offer", name, "2.00", 301, 201, lifetime_ms=600_000, instructed=later()))[1] == "offered"
answers = [redated(pacs_002(it, [tag("OrgnlTxId", it) + tag("TxSts", "ACCP")])) for it in ("000124", "000125")]
codes = [payee.post(it, "format=json")[0] for it in answers]
verdict(
    codes != [422, 200] and f"new answers with no payer get {codes}",
    is_accepted and "the repeated pacs.002 accepted bank 3's offer",
    bool(told[3]) and "the camt.029 went to bank 3",
    is_returned and "`kestrel return` gave back bank 3's 5000.00",
)
