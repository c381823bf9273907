# Verdict: holds (aliases)
"""A connector returns and recalls payments under texts. The command and Python are then given only the hashes of those.

Each must take effect once, in either order. The same text must still serve for another payment's return.
"""

import uuid

from desk import PATIENT
from files_kit import Office, now, verdict
from hub_kit import Hub
from kestrel import Notice, Return, Transfer, payment_id_of
from ways_kit import bank, tried

office = Office(replicas=1).open()
banks, hubs = {it: bank(office, it) for it in (1, 2)}, {it: Hub(office, it) for it in (1, 2)}


def by_hub(kind: str, name: str, payment: str) -> None:
    fields = {"payer": 1, "amount": "3.00", "currency": "EUR"} if kind == "return" else {"payee": 2}
    instruction = {"type": kind, "id": name, "payment": payment, "reason": "FOCR", "instructed": now()}
    hubs[1 + (kind == "return")].post(instruction | fields)


def by_command(kind: str, name: str, payment: str) -> None:
    line = f"return {payment} --amount 300" if kind == "return" else f"notice recall {payment} --to 2"
    office.attempt(f"{line} --reason FOCR --id {payment_id_of(name)} {PATIENT}", 1 + (kind == "return"))


def by_python(kind: str, name: str, payment: str) -> None:
    back, recall = Return(Transfer(201, 101, 300), 1, payment, "FOCR"), Notice(2, 1, payment, "recall", "FOCR")
    tried(banks[1 + (kind == "return")].pay, uuid.UUID(payment_id_of(name)), back if kind == "return" else recall)


def effects(kind: str, name: str, *ways) -> int:
    assert banks[1].pay(payment := str(uuid.uuid4()), Transfer(101, 201, 1000)).settled
    before = office.gained(201)
    for way in ways:
        way(kind, name, payment)
    notices = banks[2].find_payments(payment, freshness="linearizable", with_notices=True).notices
    return (before - office.gained(201)) // 300 + len(notices)


faults = []
for kind in "return", "recall":
    for ways in (by_hub, by_command), (by_hub, by_python), (by_command, by_hub), (by_python, by_hub):
        name = f"{kind} {ways[0].__name__} {ways[1].__name__}"
        faults.append((count := effects(kind, name, *ways)) != 1 and f"a {name} takes effect {count} times")
        faults.append(effects(kind, name, by_hub) != 1 and f"the text `{name}` is barred for another payment")
verdict(*faults)
