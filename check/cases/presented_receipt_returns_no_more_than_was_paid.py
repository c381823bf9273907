# Verdict: holds (files)
"""The floor passes every kind of payment, and of request that paid nothing. Members then present all their receipts.

Promised: the returns of a payment from before and after that stop together at what was paid, at whichever voter. No
receipt makes anything else returnable, and an altered one is not taken.
"""

import uuid
from contextlib import suppress
from datetime import UTC, datetime

from files_kit import Office, verdict
from kestrel import Client, Confirm, Hold, Linked, Offer, Profile, Return, Transfer, errors, payment_id_of
from kestrel.model import Operation

HOUR_MS = 3_600_000
office = Office(replicas=3).open()
profile = Profile.load(office.dir / "cluster.toml")
operator, payer, payee, third = (Client(profile, office.key(it).read_text()) for it in range(4))


def paying(amount: int, to: int = 201) -> Transfer:
    return Transfer(101, to, amount)


def give_back(at: int, name: str, amount: int, member: int = 2, of: int = 1) -> bool:
    transfer = {"from": f"{member}01", "to": f"{of}01", "amount": str(amount)}
    returned = {"payer": str(of), "payment_id": str(payment_id_of(name)), "reason": "FOCR", "transfer": transfer}
    request = {"payment_id": str(uuid.uuid4()), "return_payment": returned}
    since = str(int(datetime.now(UTC).timestamp() * 1e6))
    answer = office.api(at, "/v1/batches", {"client": "0", "since_time_us": since, "requests": [request]}, member)
    return answer["answers"][0].get("verdict") == "settled"


# Each name has what it pays into account 201.
payments: dict[str, tuple[Operation, int]] = {
    "transfer": (paying(7), 7),
    "detailed": (Transfer(101, 201, 6, "rent", b"parties"), 6),
    "link": (Linked((paying(3), paying(50, 301), paying(2), paying(40, 202))), 5),
    "accepted": (Offer(paying(4), HOUR_MS), 4),
    "rejected": (Offer(paying(9), HOUR_MS), 0),
    "expired": (Offer(paying(9), 1), 0),
    "open": (Offer(paying(9), HOUR_MS), 0),
    "hold": (Hold(1, paying(30), HOUR_MS), 0),
    "confirmed": (Confirm(1, paying(8)), 8),
    "refused": (paying(10**15), 0),
    "broken link": (Linked((paying(9), paying(10**15))), 0),
}
places = [payer.pay(payment_id_of(name), operation).place for name, (operation, _) in payments.items()]
places += [payee.accept(1, payment_id_of("accepted")).place, payee.reject(1, payment_id_of("rejected"), "AC04").place]
places += [payer.submit(5, 1, paying(11)).place]
back = Return(Transfer(201, 101, 1), 1, str(payment_id_of("transfer")), "FOCR")
places += [payee.pay(payment_id_of("back"), back).place]
for name in payments:
    places += [it.place for it in payer.find_payments(payment_id_of(name)).events]
returned = {name: give_back(0, name, 1) + (name == "transfer") for name in payments}

receipts = []
for client in operator, payer, payee, third:
    for place in places:
        with suppress(errors.NotFound):
            receipts += [client.receipt(place, with_details=it).to_json() for it in (False, True)]
office.raise_floor(office.next_height())
for at in range(3):
    while office.api(at, "/v1/receipts", {"json": receipts[0]}, 1).get("is_past_retention") is not True:
        office.next_height()

faults = ["a return needs no receipt"] * give_back(0, "transfer", 1)
altered = receipts[0].replace('"7"', '"700"')
assert altered != receipts[0]
faults += ["an altered receipt is taken"] * ("code" not in office.api(0, "/v1/receipts", {"json": altered}, 2))
# The newest receipt counts, so each voter gets them in another order.
for at, order in enumerate((receipts, receipts[::-1], sorted(receipts))):
    for receipt in dict.fromkeys(order):
        for member in 1, 2, 3:
            office.api(at, "/v1/receipts", {"json": receipt}, member)
for name, (_, paid) in payments.items():
    returned[name] += sum(give_back(nth % 3, name, 1) for nth in range(12))
    faults += [f"{name} paid {paid}, and {returned[name]} are returned"] * (returned[name] != paid)
    faults += [f"{name} is returned by its payer"] * give_back(0, name, 1, member=1, of=2)
    faults += [f"{name} is returned by a stranger"] * (name != "link" and give_back(1, name, 1, member=3))
faults += ["a return is returned"] * give_back(2, "back", 1, member=1, of=2)
faults += ["a link's other payee cannot return just its leg"] * (
    [give_back(0, "link", it, member=3) for it in (51, 50, 1)] != [False, True, False]
)
verdict(*faults)
