# Verdict: holds (N94 N111 N116)
"""Members make payments of many kinds, and every member, a stranger and the operator look each one up at the voter. The
floor then rises in steps, and an observer that has the archive is killed at each.

Promised: that observer gives each reader the same answers, whichever side of the floor a payment, its acceptance, its
return and its notice lie on. So it shows a stranger nothing. An export from the archive has the same rows as before.
"""

import itertools
import uuid
from typing import Any

from kestrel import Client, Linked, Notice, Offer, Profile, Return, Transfer
from operator_kit import Operator, until, verdict

OBSERVER, HOUR_MS, READERS = 7, 3_600_000, range(5)
desk = Operator(replicas=1).open()
profile = Profile.load(desk.dir / "cluster.toml")
payer, payee = (Client(profile, desk.key(it).read_text(), deadline_s=60) for it in (1, 2))
plain, accepted, rejected, link, refused, back, recall = ids = [uuid.uuid4() for _ in range(7)]


def paying(amount: int) -> Transfer:
    return Transfer(101, 201, amount, "rent", f"the parties of {amount}".encode())


places = [
    payer.pay(plain, paying(7)).place,
    payer.pay(accepted, Offer(paying(8), HOUR_MS)).place,
    payer.pay(rejected, Offer(paying(9), HOUR_MS)).place,
    payer.pay(link, Linked((Transfer(101, 201, 3, "rent"), Transfer(101, 301, 4, "fee")))).place,
    payer.pay(refused, paying(10**15)).place,
    payee.accept(1, accepted).place,
    payee.reject(1, rejected, "AC04").place,
    payer.pay(recall, Notice(2, 1, str(plain), "recall", "DUPL")).place,
    payee.pay(back, Return(Transfer(201, 101, 5), 1, str(plain), "FOCR")).place,
]
top = int(desk.next_height())
paths = [f"/v1/payments?payment_id={it}&with_notices=true" for it in ids]
paths += [f"/v1/payments?reference={it}" for it in ("rent", "fee")]
paths += [f"/v1/receipts/{it.height}/{it.position}?with_details=true" for it in places]
paths += [f"/v1/accounts/{it}/statement?from_height=1&to_height={top}&limit=2" for it in (101, 201, 301, 401)]


def whole(at: int, path: str, member: int) -> dict[str, Any]:
    """The answer with all its pages, less what may differ between replicas. It waits while the outline lags."""
    joined: dict[str, Any] = {}
    cursor = ""
    while True:
        page = until("an answer", lambda: served(at, path + cursor, member))  # noqa: B023
        if "finality" in page:
            return page | {"finality": page["finality"]["header"]}
        for name in "entries", "events", "notices":
            joined.setdefault(name, []).extend(page.get(name, []))
        joined.setdefault("opening", page.get("opening_balance"))
        joined |= {name: page.get(name) for name in ("closing_balance", "code", "truncated_before")}
        if not page.get("next"):
            return joined
        cursor = "".join(f"&cursor.{name}={value}" for name, value in page["next"].items())


def served(at: int, path: str, member: int) -> dict[str, Any] | None:
    answer = desk.api(at, path, member=member)
    return None if answer.get("code") == "history_missing" else answer


def exported(options: str = "") -> list[str]:
    return desk.run(f"export --deadline-ms 60000 {options}").splitlines()


questions = list(itertools.product(paths, READERS))
before, rows = [whole(0, *it) for it in questions], exported()
faults = []
for (path, member), answer in zip(questions, before, strict=True):
    if member in (3, 4) and b"the parties".hex() in str(answer):
        faults.append(f"member {member} reads details at {path}")
assert b"the parties".hex() in str(before) and len(rows) > len(places)
desk.archive_once("--to archive")
desk.add_observer(OBSERVER)
for floor in places[2].height, places[6].height, top:
    desk.raise_floor(floor)
    desk.stop(OBSERVER)
    desk.start(OBSERVER, sets=[f'storage.archive=["{desk.home}/archive"]'])
    assert desk.ready(OBSERVER)
    below = f"/v1/header?height={floor - 1}"
    until("the floor", lambda: desk.api(OBSERVER, below).get("code") == "too_old")  # noqa: B023
    for (path, member), answer in zip(questions, before, strict=True):
        if (told := whole(OBSERVER, path, member)) != answer:
            faults.append(f"with the floor at {floor}, member {member} is told {told} at {path}, and not {answer}")
if exported("--archive archive") != rows:
    faults.append("the export from the archive differs")
verdict("; ".join(faults[:3]))
