# Verdict: holds (aliases)
# Verdict under rules 4: holds (aliases)
"""A client of the member's own makes no claims. It returns and recalls payments under a UUID or a text's hash, and a
connector of this release or of 0.4.0 is given that UUID or that text.

Each must take effect once, in either order, and the first way must keep its outcome.
"""

import itertools
import uuid

from files_kit import Office, now, program_of, verdict
from hub_kit import Hub
from kestrel import Conflict, Notice, Return, Transfer, payment_id_of
from ways_kit import bank

office, faults = Office(replicas=1).open(), []
banks = {it: bank(office, it) for it in (1, 2)}
programs = {"0.4.0": [program_of("0.4.0")], "this release": []}
hubs = {(release, it): Hub(office, it, *program) for release, program in programs.items() for it in (1, 2)}


def by_hub(release: str, kind: str, name: str, payment: str) -> bool:
    fields = {"payer": 1, "amount": "3.00", "currency": "EUR"} if kind == "return" else {"payee": 2}
    instruction = {"type": kind, "id": name, "payment": payment, "reason": "FOCR", "instructed": now()}
    code = hubs[release, 1 + (kind == "return")].post(instruction | fields)[0]
    assert code in (200, 409)
    return code == 200


def bare(_: str, kind: str, name: str, payment: str) -> bool:
    back, recall = Return(Transfer(201, 101, 300), 1, payment, "FOCR"), Notice(2, 1, payment, "recall", "FOCR")
    id = uuid.UUID(payment_id_of(name) if name.startswith("text") else name)
    # This is the library's call without its claims.
    [result] = banks[1 + (kind == "return")]._pay_all([(id, back if kind == "return" else recall)], None, None)
    return not isinstance(result, Conflict) and result.settled


for release, kind, is_text, ways in itertools.product(
    programs, ("return", "recall"), (False, True), ((by_hub, bare), (bare, by_hub))
):
    assert banks[1].pay(payment := str(uuid.uuid4()), Transfer(101, 201, 1000)).settled
    name, before, told = f"text {payment[:8]}" if is_text else str(uuid.uuid4()), office.gained(201), []
    for way in *ways, ways[0]:
        told.append(way(release, kind, name, payment))
        notices = banks[2].find_payments(payment, freshness="linearizable", with_notices=True).notices
    result = told, (before - office.gained(201)) // 300 + len(notices)
    what = f"with {release}, a {kind} under {name} that comes first {ways[0].__name__}"
    faults.append(result != ([True, False, True], 1) and f"{what} ends as {result}")
    faults.append(not bare(release, kind, f"text {uuid.uuid4()}", payment) and f"{what} bars another")
verdict(*faults)
