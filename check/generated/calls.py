"""The calls that each generated client makes, and the history that gives them something to read."""

import json
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from typing import Any

from cluster import PATIENCE_S, _ports
from kestrel import Confirm, Hold, Linked, Notice, Offer, Release, Return, Transfer, Withdraw, jsonform, payment_id_of
from kestrel.model import Operation, Place
from kestrel.v1 import ledger_pb2, operation_pb2

from live import FUNDS, PAYEE, PAYER, Live

METHODS = {it.name: it for service in ledger_pb2.DESCRIPTOR.services_by_name.values() for it in service.methods}
CLIENT = 2**64 - 1
# A signed type of 32 bits cannot hold it.
KEY_ID = 4_100_000_000
PAYMENT = Transfer(PAYER, PAYEE, 2**53 + 1, 'Zoë & "€" + 1\\')
HOUR_MS = 3_600_000


@dataclass
class Call:
    operation: str
    # In the JSON of the HTTP API.
    request: dict[str, Any] = field(default_factory=dict)
    # Whose key it shows, if a genuine one.
    member: int | None = 1
    # The code of the problem with which it fails.
    problem: str | None = None
    # Where it goes, if not to the voter.
    address: str = ""

    def key(self, live: Live) -> str:
        return "nonsense" if self.member is None else live.key(self.member).bearer


def read(command: Sequence[object], inputs: Sequence[object]) -> list[Any]:
    """Runs a reader, which prints a line of JSON for each that it is given."""
    lines = "".join(json.dumps(it) + "\n" for it in inputs).encode()
    output = subprocess.check_output(list(map(str, command)), input=lines, timeout=PATIENCE_S)
    return [json.loads(line) for line in output.splitlines()]


def make_history(live: Live) -> list[Place]:
    """Records each of a member's operations, a refusal, and some of the operator's commands."""
    small, back = Transfer(PAYER, PAYEE, 5), Transfer(PAYEE, PAYER, 5)
    operations: list[Operation] = [PAYMENT, Transfer(PAYER, PAYEE, FUNDS), Linked((small, PAYMENT)), Withdraw(PAYER, 1)]
    operations += [*(Hold(id, small, HOUR_MS) for id in (1, 2, 3)), Confirm(2, small), Release(3), Hold(4, small, 1)]
    commands: list[dict[str, Any]] = [
        {"register_key": {"member": 1, "key": KEY_ID, "hash": bytes(32), "role": "ROLE_READ"}},
        {"set_debit_cap": {"member": 1, "currency": "EUR", "cap": FUNDS}},
        {"set_limits": {"member": 1, "weight": 2}},
        {"issue": {"account": PAYER, "amount": 1}},
        {"close_day": {"date": str(datetime.now(UTC).date())}},
    ]
    with live.client(0) as operator, live.client(1) as payer, live.client(2) as payee:
        decisions = [payer.submit(CLIENT, seq, it) for seq, it in enumerate(operations, 1)]
        decisions += [payer.pay(payment_id_of(name), Offer(PAYMENT, HOUR_MS)) for name in ("yes", "no", "open")]
        decisions += [payee.accept(1, payment_id_of("yes")), payee.reject(1, payment_id_of("no"), "AC04")]
        decisions += [payee.pay(payment_id_of("back"), Return(back, 1, str(payment_id_of("yes")), "AC04"))]
        recall = Notice(2, 1, payment_id_of("yes"), "recall", "DUPL", b"twice")
        decisions += [payer.pay(payment_id_of("recall"), recall)]
        decisions += [operator.submit(1, seq, operation_pb2.Admin(**it)) for seq, it in enumerate(commands, 1)]
    assert [it.refusal for it in decisions if it.refusal] == ["insufficient_funds"]
    return [it.place for it in decisions]


def replace_the_voter(live: Live) -> None:
    """Gives the ledger a roster and a handover, and its voter a peer."""
    with _ports() as port:
        live.run("observer", "add", "--port", port)
        live.start(7)
        live.run("roster", "change", "--promote", 7, "--release", 0, "--timeout", PATIENCE_S)


def payments(live: Live, seq: int, amount: int, problem: str | None = None) -> list[Call]:
    """One signed payment, in both of the forms in which it can be sent."""
    transfer = {"from": str(PAYER), "to": str(PAYEE), "amount": str(amount), "reference": PAYMENT.reference}
    name = {
        "seq": str(seq),
        "payment_id": str(payment_id_of(str(amount))),
        "created_s": int(datetime.now().timestamp()),
    }
    request = name | {"transfer": transfer}
    signature = live.key(1).sign(0, 1, [jsonform.loads(operation_pb2.Request, json.dumps(request))])
    assert signature
    batch = {"client": "1", "timeline": "0", "signature": json.loads(jsonform.dumps(signature))}
    # Once it is recorded, its repeats are answered however old they are.
    live.http("/v1/transfers", f"Bearer {live.key(1).bearer}", json.dumps(batch | name | transfer).encode())
    return [
        Call("SubmitTransfer", batch | name | transfer, problem=problem),
        Call("SubmitBatch", batch | {"requests": [request]}),
    ]


def prepare(live: Live) -> list[Call]:
    places = make_history(live)
    replace_the_voter(live)
    account, start = {"account": str(PAYER)}, {"cursor": {"height": "1", "index": "0"}}
    paid = payments(live, 1, PAYMENT.amount)
    with live.client(2) as payee:
        receipt = payee.receipt(payee.find_payments(payment_id_of("yes")).events[-1].place).to_json()
    calls = [
        *paid,
        Call("PresentReceipt", {"json": receipt}, 2),
        *payments(live, 2, FUNDS),
        *payments(live, 1, 7, problem="conflict"),
        *(Call("GetReceipt", {"height": str(height), "index": index}, 0) for height, index in places),
        # The payee is not shown the payer's numbers.
        Call("GetReceipt", {"height": str(places[0].height), "index": places[0].position}, 2),
        *(Call("GetRequest", {"client": str(CLIENT), "seq": str(seq)}) for seq in range(1, 12)),
        *(Call(feed, start, member) for feed in ("Feed", "ReadFeed") for member in (0, 1, 2)),
        *(Call(name, account) for name in ("GetAccount", "GetBalanceProof", "GetStatement", "GetStatementCsv")),
        Call("GetStatement", account | {"limit": 1, "reference": PAYMENT.reference}),
        *map(Call, ("GetMember", "ListDirectory", "ListAccounts", "ListHolds", "ListOffers", "GetDayStatement")),
        Call("GetHold", {"id": "1"}),
        Call("GetClient", {"client": "1", "even_if_retired": True}),
        Call("FindPayments", {"payment_id": str(payment_id_of("yes"))}),
        Call("FindPayments", {"payment_id": str(payment_id_of("yes")), "with_notices": True}, 2),
        *(Call("ReadFeed", start | {"with_notices": True}, member) for member in (1, 2)),
        Call("FindPayments", {"reference": "none"}),
        Call("ReadLog", {"from_height": "1"}, 0),
        Call("ListBalances", {"cursor": "0"}, 0),
        Call("Submit", {"ping": str(CLIENT)}),
        Call("ExportHistory", {"from_height": "1", "to_height": "3"}, 0),
        Call("GetAccount", account, None, "unauthenticated"),
        Call("GetAccount", account, 2, "not_found"),
        Call("GetStatementCsv", account, 2, "not_found"),
        Call("ReadLog", {"from_height": "1", "timeline": "1"}, 0, "recovered"),
        Call("GetStatus", {}, 0),
        Call("GetStatus", {}, 1, "forbidden"),
        Call("FindPayments", {}, 1, "invalid"),
        # The replica that was released.
        replace(paid[0], problem="stalled", address=live.profile.replicas[0].address),
        # It takes a replica's own key.
        Call("Recover", {}, 0, "unauthenticated"),
    ]
    # The operator makes every other call with no arguments, so a new one is covered or fails here.
    return calls + [Call(name, {}, 0) for name in METHODS if not any(it.operation == name for it in calls)]
