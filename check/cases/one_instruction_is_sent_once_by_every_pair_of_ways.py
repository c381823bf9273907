# Verdict: holds (files)
"""Sends one instruction in one way, again in another, and once more in the first, for every pair of ways.

The first way may be a program of release 0.4.0 or 0.3.0, on a ledger of 0.4.0 that is then upgraded. Each payment,
return and recall must take effect exactly once, and its first way must still be told that it has.
"""

import itertools
import sys
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from cluster import KESTREL
from connector_kit import Connector
from desk import PATIENT
from files_kit import Office, agent, euros, interbank, now, pacs_004, pacs_008, program_of, redated, tag, verdict
from kestrel import Client, Conflict, Notice, Operation, Profile, Return, Transfer, payment_id_of

sys.excepthook = lambda *error: (sys.__excepthook__(*error), sys.exit(2))
# Member 2 returns what member 1 has paid.
SENDERS = {"payment": 1, "return": 2, "recall": 1}
amounts = itertools.count(100)


@dataclass
class Instruction:
    kind: str
    is_uuid: bool
    key: uuid.UUID = field(default_factory=uuid.uuid4)
    original: uuid.UUID = field(default_factory=uuid.uuid4)
    uetr: uuid.UUID = field(default_factory=uuid.uuid4)
    cents: int = field(default_factory=lambda: next(amounts))
    time: str = field(default_factory=now)

    @property
    def name(self) -> str:
        return self.key.hex if self.is_uuid else f"INV-{self.key.hex[:20]}"

    @property
    def id(self) -> str:
        return str(self.key) if self.is_uuid else payment_id_of(self.name)

    @property
    def amount(self) -> str:
        return f"{self.cents / 100:.2f}"

    def operation(self) -> Operation:
        if self.kind == "payment":
            return Transfer(101, 201, self.cents)
        if self.kind == "return":
            return Return(Transfer(201, 101, self.cents), 1, str(self.original), "FOCR")
        return Notice(2, 1, str(self.original), "recall", "DUPL")

    def xml(self, name: str, more: str = "") -> str:
        id, of = f"M-{self.cents}-{uuid.uuid5(self.key, name + more).hex[:8]}", tag("OrgnlUETR", self.original)
        if self.kind == "payment":
            ids = tag("EndToEndId", f"E-{self.cents}") + tag("TxId", name) + more
            text = pacs_008(id, [interbank(ids, self.amount, 101, 1, 201, 2)])
        elif self.kind == "return":
            reason = tag("RtrRsnInf/Rsn/Cd", "FOCR")
            text = pacs_004(id, [tag("RtrId", name) + of + euros("RtrdIntrBkSttlmAmt", self.amount) + reason])
        else:
            header = tag("Id", id) + tag("Assgne", agent("Agt", 2)) + tag("CreDtTm", "")
            recall = tag("Undrlyg/TxInf", tag("CxlId", name) + of + tag("CxlRsnInf/Rsn/Cd", "DUPL"))
            text = tag("Document/FIToFIPmtCxlReq", tag("Assgnmt", header) + recall)
        return redated(text, self.time)

    def effects(self) -> int:
        """How often the other member has received it."""
        reader = banks[3 - SENDERS[self.kind]]
        if self.kind == "recall":
            return len(reader.find_payments(self.original, freshness="linearizable", with_notices=True).notices)
        return received[reader.member].count(self.cents)


def by_hub(it: Instruction, release: str, body: str | dict[str, object], query: str = "") -> bool:
    code, status = hubs[release, SENDERS[it.kind]].send(body, query)
    assert (code, status) in [(200, "settled"), (200, "notified"), (409, "conflict")], (code, status)
    return code == 200


def by_json(it: Instruction, release: str) -> bool:
    money, of = {"amount": it.amount, "currency": "EUR"}, {"payment": str(it.original)}
    fields = {
        "payment": money | {"type": "transfer", "debtor": {"account": "101"}, "creditor": {"account": "201"}},
        "return": money | of | {"type": "return", "payer": 1, "reason": "FOCR"},
        "recall": of | {"type": "recall", "payee": 2, "reason": "DUPL"},
    }
    return by_hub(it, release, {"id": it.name, "instructed": it.time, **fields[it.kind]})


def by_program(it: Instruction, release: str, line: str) -> bool:
    program = program_of(release) if release else KESTREL
    code, said = office.cli(*f"{line} {PATIENT}".split(), member=SENDERS[it.kind], program=program)
    assert code in (0, 4), (line, code, said)
    return code == 0


def by_file(it: Instruction, release: str, text: str, options: str = "") -> bool:
    Path(it.key.hex).write_text(text)
    return by_program(it, release, f"file send {it.key.hex} {options}" + " --settle" * ("pacs.008" in text))


def by_csv(it: Instruction, release: str) -> bool:
    options = f"--message-id csv-{it.cents} --total {it.amount} --created {it.time}"
    return by_file(it, release, f"from,to,amount,id\n101,201,{it.amount},{it.name}\n", options)


def by_command(it: Instruction, release: str) -> bool:
    lines = {
        "payment": f"transfer --from 101 --to 201 --amount {it.cents}",
        "return": f"return {it.original} --amount {it.cents} --reason FOCR",
        "recall": f"notice recall {it.original} --to 2 --reason DUPL",
    }
    return by_program(it, release, f"{lines[it.kind]} --id {it.id}")


def by_python(it: Instruction, others: int) -> bool:
    """A long batch claims its aliases, and a short one looks them up."""
    more = [(payment_id_of(f"{it.key} {nth}"), Transfer(0, 0, 0)) for nth in range(others)]
    result = banks[SENDERS[it.kind]].pay_batch([(it.id, it.operation()), *more], since=datetime.fromisoformat(it.time))
    assert isinstance(result[0], Conflict) or result[0].settled, result[0]
    return not isinstance(result[0], Conflict)


WAYS: dict[str, Callable[[Instruction, str], bool]] = {
    "JSON": by_json,
    "message": lambda it, release: by_hub(it, release, it.xml(it.name), "settle=true" * (it.kind == "payment")),
    "file": lambda it, release: by_file(it, release, it.xml(it.name)),
    "capitals": lambda it, release: by_file(it, release, it.xml(it.name.upper())),
    "hyphens": lambda it, release: by_file(it, release, it.xml(str(it.key))),
    "UETR": lambda it, release: by_file(it, release, it.xml(it.name, tag("UETR", it.uetr))),
    "CSV": by_csv,
    "command": by_command,
    "Python": lambda it, _: by_python(it, 0),
    "batch": lambda it, _: by_python(it, 40),
}
COMMON = ["JSON", "file", "command", "Python"]
TABLE = {
    ("payment", False): [*COMMON, "message", "CSV", "UETR", "batch"],
    ("payment", True): [*COMMON, "CSV", "UETR"],
    ("return", False): [*COMMON, "batch"],
    ("return", True): [*COMMON, "message", "capitals", "hyphens", "batch"],
    ("recall", False): [*COMMON, "message"],
    ("recall", True): [*COMMON, "capitals", "hyphens"],
}


def pairs(release: str) -> list[tuple[Instruction, str, str]]:
    """Sends a new instruction for each pair of ways, in the first way of that release."""
    found = []
    for (kind, is_uuid), ways in TABLE.items():
        for first, second in itertools.permutations(ways, 2):
            # An earlier library sent what its command did. Release 0.3.0 had no connector and no notices, and did
            # not register the TxId beside a UETR.
            if release and first in ("Python", "batch"):
                continue
            if release == "0.3.0" and (first in ("JSON", "message", "UETR") or kind == "recall"):
                continue
            # The command takes only the hash of a text, so only a claim of this release's on that hash can stop it.
            if second == "command" and not is_uuid and (release or kind != "payment"):
                continue
            found.append((Instruction(kind, is_uuid), first, second))
    list(pool.map(lambda row: send_first(row[0], row[1], release), found))
    return found


def send_first(it: Instruction, way: str, release: str) -> None:
    if it.kind != "payment":
        assert banks[1].pay(it.original, Transfer(101, 201, 10_000)).settled
    assert WAYS[way](it, release), (it, release, way)


def keeps_its_outcome(it: Instruction, first: str, second: str) -> bool:
    WAYS[second](it, "")
    return WAYS[first](it, "")


def connect(release: str) -> None:
    for member in 1, 2:
        hubs[release, member] = Connector(office, member, program_of(release) if release else KESTREL)


office = Office("0.4.0", replicas=1).open()
hubs, pool = dict[tuple[str, int], Connector](), ThreadPoolExecutor(6)
banks = {it: Client(Profile.load(office.dir / "cluster.toml"), office.key(it).read_text(), 60) for it in (1, 2)}
connect("0.4.0")
sent = {release: pairs(release) for release in ("0.3.0", "0.4.0")}
office.upgrade(4)
connect("")
sent[""] = pairs("")

rows = [(release, *row) for release, rows in sent.items() for row in rows]
kept = list(pool.map(lambda row: keeps_its_outcome(*row[1:]), rows))
pages = {member: bank.statement(100 * member + 1, freshness="linearizable") for member, bank in banks.items()}
received = {member: [it.change for page in pages[member] for it in page.entries] for member in banks}
faults = []
for (release, it, first, second), is_kept in zip(rows, kept, strict=True):
    what = f"{it.kind} {it.name} by {first} {release} and by {second}"
    if (count := it.effects()) != 1:
        faults.append(f"{what} took effect {count} times")
    if not is_kept:
        faults.append(f"{what} has lost its first outcome")
print(len(rows), "pairs, and", len(faults), "faults")
verdict(*faults)
