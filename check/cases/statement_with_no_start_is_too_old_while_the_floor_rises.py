# Verdict: holds (P25)
"""Members read statements with no start while the floor rises in small steps, and never past the period's end.

Promised: each page begins at `truncated_before`, and has every entry from there on and the right balances.
A statement with a start or a cursor below the floor is too old.

The bug needs a race, so a faulty build may pass. No timing makes a sound one fail.
"""

import json
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, HTTPSConnection
from typing import Any

from bank import OPENING, Ledger, transfer
from cluster import PASSING
from operator_kit import until, verdict

BLOCKS, RISING_S = 400, 6
ledger = Ledger()
# Each member has its own budget for reads. An entry is its height, its change and the balance after it.
entries: dict[int, list[tuple[int, int, int]]] = {member: [] for member in range(1, 9)}
balance = OPENING
for amount in range(2, BLOCKS + 2):
    balance += amount
    requests = [{"seq": str(next(ledger.seqs)), "transfer": transfer(901, f"{it}01", amount)} for it in entries]
    answers = ledger.api(0, "/v1/batches", {"client": "1", "requests": requests}, 9)["answers"]
    for own, answer in zip(entries.values(), answers, strict=True):
        own.append((int(answer["height"]), amount, balance))
top = max(own[-1][0] for own in entries.values())


def path(member: int, query: str) -> str:
    return f"/v1/accounts/{member}01/statement?{query}"


def statement(member: int, query: str) -> dict[str, Any]:
    return ledger.api(0, path(member, query), member=member)


def rows(page: dict[str, Any]) -> list[tuple[int, int, int]]:
    return [(int(it["height"]), int(it["change"]), int(it["balance"])) for it in page["entries"]]


def fault_of(member: int, page: dict[str, Any]) -> str:
    if "code" in page:
        return f"a statement with no start fails: {page}"
    first = int(page.get("truncated_before", 1))
    due = [it for it in entries[member] if it[0] >= first]
    shown = [it for it in due if "next" not in page or it[0] < int(page["next"]["height"])]
    opening = due[0][2] - due[0][1]
    balances = int(page["opening_balance"]), int(page["closing_balance"])
    if rows(page) != shown or balances != (opening, shown[-1][2] if shown else opening):
        return f"the page from {first} has {len(page['entries'])} of {len(shown)} entries, and the balances {balances}"
    return ""


def read(member: int, query: str) -> list[str]:
    """Keeps its connection, since the race needs many reads."""
    context = ssl.create_default_context(cafile=ledger.dir / "authority/ca.pem")
    context.verify_flags = ssl.VERIFY_DEFAULT
    connection = HTTPSConnection("127.0.0.1", ledger.client_port(0), context=context)
    headers = {"Authorization": f"Bearer {ledger.bearer(member)}"}
    found: list[str] = []
    while not (found and done.is_set()):
        try:
            connection.request("GET", path(member, query), headers=headers)
            page = json.load(connection.getresponse())
        except (OSError, HTTPException):
            connection.close()
            page = statement(member, query)
        found.append(fault_of(member, statement(member, query) if page.get("code") in PASSING else page))
    return found


queries = ["limit=1", f"limit=2&to_height={top}", "limit=1&with_details=true", "limit=1000"]
done, rises, floor = threading.Event(), 0, 0
with ThreadPoolExecutor(len(entries)) as pool:
    readers = [pool.submit(read, it, queries[it % len(queries)]) for it in entries]
    deadline = time.monotonic() + RISING_S
    try:
        for floor, _, _ in entries[1][1 : BLOCKS // 2]:
            ledger.raise_floor(floor)
            rises += 1
            if time.monotonic() > deadline:
                break
    finally:
        done.set()
results = [it for reader in readers for it in reader.result()]
faults = [it for it in results if it]
print(f"{len(faults)} of {len(results)} reads were wrong beside {rises} rises")

until("the floor", lambda: statement(1, "").get("truncated_before") == str(floor))
for start in f"from_height={floor - 1}", f"cursor.height={floor - 1}", "from_time_us=1":
    if statement(1, start).get("code") != "too_old":
        faults.append(f"a statement with {start} is not too old below the floor at {floor}")
verdict("; ".join(faults[:3]))
