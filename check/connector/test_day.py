"""A day between two banks, while their connectors, a hub and the replicas are killed.

Bank 1 speaks ISO 20022. Bank 2's hub is the manual's, in Java, and speaks JSON.
"""

import json
import os
import shutil
import signal
import subprocess
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from decimal import Decimal
from functools import partial
from http.client import HTTPException
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from banks import (
    IBANS,
    Answer,
    Connector,
    balance,
    camt_029,
    connector,
    element,
    eventually,
    kestrel,
    now,
    pacs_002,
    pacs_004,
    pacs_008,
    payment,
)
from cluster import FUNDS, ROOT, dev

PAYMENTS = 60
MONEY = {"accepted", "settled", "returned"}


class IsoBank:
    """Accepts each offer, returns what is recalled as a duplicate, and refuses any other recall."""

    def __init__(self, own: Connector) -> None:
        self.connector, self.cursor, self.is_stopped = own, "earliest", False
        self.books: list[tuple[str, str]] = []
        self.returns: dict[str, str] = {}

    def send(self, message: str, query: str = "") -> Answer:
        while not self.is_stopped:
            with suppress(OSError, HTTPException):
                if (answer := self.connector.send(message, query)).code != 503:
                    assert answer.code == 200, answer.text
                    return answer
        raise TimeoutError

    def read_until_closed(self) -> None:
        while not self.is_stopped:
            with suppress(OSError, HTTPException):
                for event in self.connector.events(f"cursor={self.cursor}"):
                    self.act(event.kind, event.data)
                    self.books += [(event.kind, event.data)] if event.kind else []
                    self.cursor = event.cursor
                    if event.kind == "day.closed" or self.is_stopped:
                        return

    def act(self, kind: str, message: str) -> None:
        if kind == "incoming.offered":
            self.send(pacs_002(f"<OrgnlUETR>{element(message, 'UETR')}</OrgnlUETR>"), "payer=2")
        elif kind == "incoming.recall" and element(message, "Cd") == "DUPL":
            self.send(self.returns.setdefault(message, pacs_004(element(message, "OrgnlUETR"), "1.00", "R-1")))
        elif kind == "incoming.recall":
            self.send(camt_029(element(message, "OrgnlUETR"), "NO-1"))


class JavaBank:
    def __init__(self, home: Path, own: Connector, outbox: list[dict[str, Any]]) -> None:
        (home / "outbox").write_text("".join(f"{json.dumps(it)}\n" for it in outbox))
        (home / "books").touch()
        self.path = home / "books"
        self.command = ["java", ROOT / "clients/hub/Hub.java", own.url, own.token_file, home / "outbox", self.path]
        self.start()

    def start(self) -> None:
        self.process = subprocess.Popen([str(it) for it in self.command])

    def kill(self) -> None:
        assert self.process.poll() is None, "the hub has failed"
        self.process.kill()
        self.process.wait()

    def books(self) -> list[Any]:
        assert self.process.poll() is None, "the hub has failed"
        return [json.loads(line.partition(b" ")[2]) for line in self.path.read_bytes().split(b"\n")[:-1]]


@contextmanager
def banks(
    home: Path, outbox: list[dict[str, Any]]
) -> Iterator[tuple[IsoBank, JavaBank, Connector, ThreadPoolExecutor]]:
    with connector(home, 1) as first, connector(home, 2) as second, ThreadPoolExecutor(8) as pool:
        iso, java = IsoBank(first), JavaBank(home, second, outbox)
        try:
            yield iso, java, second, pool
        finally:
            iso.is_stopped = True
            java.process.kill()
            java.process.wait()


def entries(statement: Answer) -> Counter[tuple[str, Decimal]]:
    """Each entry's payment id and signed amount."""
    found: Counter[tuple[str, Decimal]] = Counter()
    for entry in ElementTree.fromstring(statement.text).iterfind(".//{*}Ntry"):
        amount = Decimal(entry.findtext("{*}Amt", "")) * (-1 if entry.findtext("{*}CdtDbtInd") == "DBIT" else 1)
        found[entry.findtext(".//{*}Prtry/{*}Ref", ""), amount] += 1
    return found


def test_a_day_between_two_banks(tmp_path: Path) -> None:
    parties = {"debtor": {"name": "Mill", "account": IBANS[2]}, "creditor": {"name": "Zoë", "account": IBANS[1]}}
    outbox = [payment(**parties, text=f"Refund {nth}") for nth in range(PAYMENTS)]
    for reason, recalled in ("DUPL", outbox[3]), ("CUST", outbox[4]):
        outbox.append(
            {
                "type": "recall",
                "id": reason,
                "instructed": now(),
                "payment": recalled["id"],
                "reason": reason,
                "payee": 1,
            }
        )
    messages = [pacs_008(IntrBkSttlmAmt=f"{nth + 1}.00", Ustrd=f"Invoice {nth}") for nth in range(PAYMENTS)]
    closed = pacs_008().replace(f"<IBAN>{IBANS[2]}</IBAN>", "<Othr><Id>202</Id></Othr>")

    with dev(tmp_path, 3, "--signed") as cluster:
        shutil.copy(ROOT / "docs/files/directory.csv", tmp_path / "kestrel-dev")
        with (tmp_path / "kestrel-dev/directory.csv").open("a") as directory:
            directory.write("2,202,,\n")
        with banks(tmp_path, outbox) as (iso, java, second, pool):
            reading = pool.submit(iso.read_until_closed)
            faults: list[Connector | JavaBank | int] = [iso.connector, second, cluster.pids[0], java, iso.connector]
            faults += [cluster.pids[1], second, java, cluster.pids[2], iso.connector]
            sent = [pool.submit(iso.send, closed)]

            def has_got_on(booked: int) -> bool:
                return sum(not it.done() for it in sent) <= 4 and len(java.books()) >= booked

            for nth, fault in enumerate(faults):
                # Each fault comes while payments are under way, and after both banks have got further.
                sent += [pool.submit(iso.send, it) for it in messages[nth :: len(faults)]]
                eventually(partial(has_got_on, 6 * nth))
                if isinstance(fault, int):
                    os.kill(fault, signal.SIGKILL)
                else:
                    fault.kill()
                    fault.start()
            assert {it.result().status for it in sent} <= {"offered", "settled", "rejected"}

            expected = Counter(
                {"incoming.offered": PAYMENTS, "incoming.accepted": PAYMENTS, "outgoing.accepted": PAYMENTS}
            )
            of_iso = expected + Counter({"outgoing.rejected": 1, "incoming.recall": 2, "outgoing.returned": 1})
            of_java = expected + Counter(
                ["incoming.offered", "incoming.rejected", "incoming.returned", "outgoing.recall_refusal"]
            )
            eventually(
                lambda: reading.done() or len(iso.books) >= of_iso.total() and len(java.books()) >= of_java.total()
            )
            today = datetime.now(UTC).date()
            kestrel(tmp_path, f"day close {today} --deadline-ms 120000")
            reading.result()
            eventually(lambda: java.books()[-1]["type"] == "day.closed")

            assert Counter(kind for kind, _ in iso.books[:-1]) == of_iso
            assert Counter(it["type"] for it in java.books()[:-1]) == of_java
            offers = [it for it in java.books() if it["type"] == "incoming.offered" and it["to"] == "201"]
            assert {(it["debtor"]["name"], it["creditor"]["name"], it["text"]) for it in offers} == {
                ("Zoë Example", "Example Mill & Sons", f"Invoice {nth}") for nth in range(PAYMENTS)
            }
            assert {
                (element(it, "Nm"), element(it, "Ustrd")) for kind, it in iso.books if kind == "incoming.offered"
            } == {("Mill", f"Refund {nth}") for nth in range(PAYMENTS)}
            assert element(dict(iso.books)["outgoing.rejected"], "Cd") == "AC04"

            sign = {"incoming": 1, "outgoing": -1}
            booked = {
                101: Counter(
                    (element(it, "AcctSvcrRef"), sign[kind[:8]] * Decimal(element(it, "IntrBkSttlmAmt")))
                    for kind, it in iso.books
                    if kind[9:] in MONEY
                ),
                201: Counter(
                    (it["id"].replace("-", ""), sign[it["type"][:8]] * Decimal(it["amount"]))
                    for it in java.books()
                    if it["type"][9:] in MONEY
                ),
            }
            for account, own in (101, iso.connector), (201, second):
                assert entries(own.ask("GET", f"/v1/statement?account={account}&date={today}")) == booked[account]
            assert balance(tmp_path, 201) == FUNDS + 100 * (sum(range(PAYMENTS + 1)) - PAYMENTS + 1)


def test_the_manual_links_to_the_hub_that_ran() -> None:
    hub = (ROOT / "clients/hub/Hub.java").read_text()
    assert "(../clients/hub/Hub.java)" in (ROOT / "docs/connector.md").read_text() and len(hub.splitlines()) <= 40
    assert len((ROOT / "docs/first-payment.md").read_text().split()) <= 1500
