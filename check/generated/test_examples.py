"""The examples of clients/, against a cluster that requires signatures."""

import select
import signal
import socket
import socketserver
import subprocess
import threading
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from cluster import PATIENCE_S
from kestrel import Offer, Transfer

from live import FUNDS, GENERATED, PAYEE, PAYER, Live, founded

JAVA = f"{GENERATED}/examples/java/target"
EXAMPLES = {
    "java": ["java", "-cp", f"{JAVA}/classes:{JAVA}/dependency/*", "Member"],
    "go": [f"{GENERATED}/examples/go/member"],
    "typescript": ["node", f"{GENERATED}/examples/typescript/target/member.js"],
}
pytestmark = pytest.mark.parametrize("language", EXAMPLES)


@contextmanager
def example(language: str, live: Live, key: Path, *command: str) -> Iterator["subprocess.Popen[str]"]:
    words, pipe = [*EXAMPLES[language], str(live.profile_path), str(key), *command], subprocess.PIPE
    with subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=pipe, encoding="utf-8", bufsize=1) as process:
        watchdog = threading.Timer(PATIENCE_S, process.kill)
        watchdog.start()
        try:
            yield process
        finally:
            watchdog.cancel()
            process.kill()


def next_words(process: "subprocess.Popen[str]") -> list[str]:
    assert process.stdout and process.stderr
    line = process.stdout.readline()
    assert line, process.stderr.read()
    return line.split()


def test_it_pays_and_accepts_once_past_a_killed_and_a_paused_gateway(language: str, tmp_path: Path) -> None:
    """Each fault comes while payments are being sent, and an offer is made while the payee changes its gateway."""
    amounts = {str(uuid.uuid4()): amount for amount in range(1, 81)}
    lines = [f"{id} {PAYER} {PAYEE} {amount}\n" for id, amount in amounts.items()]
    offered, answers = 1_000_000, []
    with (
        founded(tmp_path, 5) as live,
        live.client(1) as bank,
        example(language, live, live.key_path(1), "pay") as payer,
        example(language, live, live.key_path(2), "accept") as payee,
    ):
        assert payer.stdin and next_words(payee) == "waiting for offers".split()
        for gateway, fault in enumerate([signal.SIGKILL, signal.SIGSTOP]):
            payer.stdin.write("".join(lines[40 * gateway :][:40]))
            answers += [next_words(payer) for _ in range(5)]
            live.processes[gateway].send_signal(fault)
            assert bank.offer(offer := str(uuid.uuid4()), Transfer(PAYER, PAYEE, offered), 1000 * PATIENCE_S).settled
            answers += [next_words(payer) for _ in range(35)]
            assert next_words(payee)[:2] == [offer, "settled"]
        payee.terminate()
        for process in payer, payee:
            log = process.communicate()[1]
            assert "leaving replica 0" in log and "leaving replica 1" in log
        assert payer.returncode == 0
        assert [words[:2] for words in answers] == [[id, "settled"] for id in amounts]
        account = bank.balance(PAYER, "linearizable")
        assert (account.balance, account.held) == (FUNDS - sum(amounts.values()) - 2 * offered, 0)


@contextmanager
def relay(address: str, cut_after_bytes: int) -> Iterator[str]:
    """Another address for a replica. Its first connection breaks once the replica has sent so many bytes."""
    allowances = iter([cut_after_bytes])

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            left, (host, port) = next(allowances, 2**62), address.split(":")
            with suppress(ConnectionError), socket.create_connection((host, int(port))) as replica:
                while left:
                    source = select.select([replica, self.request], [], [])[0][0]
                    if not (data := source.recv(min(left, 65_536))):
                        return
                    (self.request if source is replica else replica).sendall(data)
                    left -= len(data) if source is replica else 0

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def test_it_reads_again_a_page_of_the_feed_that_was_cut_short(language: str, tmp_path: Path) -> None:
    ids = [str(uuid.uuid4()) for _ in range(200)]
    offer = Offer(Transfer(PAYER, PAYEE, 1, "r" * 64), 1000 * PATIENCE_S)
    # The cut comes after the page's first TLS record, so its headers have arrived.
    with founded(tmp_path, 1) as live, live.client(1) as bank, relay(live.address, 24_000) as address:
        live.profile_path.write_text(live.profile_path.read_text().replace(live.address, address))
        with example(language, live, live.key_path(2), "accept") as payee:
            assert next_words(payee) == "waiting for offers".split()
            bank.pay_batch([(id, offer) for id in ids])
            assert [next_words(payee)[:2] for _ in ids] == [[id, "settled"] for id in ids]
            payee.terminate()
            assert "leaving replica 0" in payee.communicate()[1]


def test_it_tells_the_outcomes_apart_and_stops_at_bad_input(language: str, tmp_path: Path) -> None:
    def pay(*lines: str, key: Path | None = None) -> tuple[bool, list[str]]:
        with example(language, live, key or live.key_path(1), "pay") as process:
            output = process.communicate("\n".join(lines))[0]
        return process.returncode == 0, [line.split(maxsplit=1)[1] for line in output.splitlines()]

    first, second, amount, reference = uuid.uuid4(), uuid.uuid4(), 2**53 + 1, 'Zoë & "€"  1'
    payment = f"{first} {PAYER} {PAYEE} {amount} {reference}"
    with founded(tmp_path, 1) as live, live.client(1) as bank:
        outcomes = pay(payment, "", f"{second} {PAYER} {PAYEE} {FUNDS}", f"{first} {PAYER} {PAYEE} 1")
        recorded = bank.payment(first)
        assert recorded and recorded.operation == Transfer(PAYER, PAYEE, amount, reference)
        settled = "settled {}:{}".format(*recorded.decision.place)
        assert outcomes == (True, [settled, "refused insufficient_funds", "conflict"])
        for id, bad in (uuid.uuid4(), "1.50"), (uuid.uuid4(), 2**64), ("1-2-3-4-5", 1):
            assert pay(payment, f"{id} {PAYER} {PAYEE} {bad}", payment) == (False, [settled])
        assert pay(payment, key=live.dir / "keys/auditor.key") == (False, [])
        assert bank.balance(PAYER, "linearizable").balance == FUNDS - amount


def test_it_signs_and_reads_details(language: str, tmp_path: Path) -> None:
    """Only the example in TypeScript has details. The others must still accept an offer that does."""
    paid, offered, text = uuid.uuid4(), uuid.uuid4(), "Zoë\t\x1b"
    with founded(tmp_path, 1) as live, live.client(1) as bank:
        with example(language, live, live.key_path(2), "accept") as payee:
            assert next_words(payee) == "waiting for offers".split()
            bank.offer(offered, Transfer(PAYER, PAYEE, 1, details=text.encode()), 1000 * PATIENCE_S)
            assert next_words(payee)[:2] == [str(offered), "settled"]
            payee.terminate()
            log = payee.communicate()[1]
        if language == "typescript":
            assert f"{offered} details Zoë\ufffd\ufffd" in log
            with example(language, live, live.key_path(1), "pay") as payer:
                assert " settled " in payer.communicate(f"{paid} {PAYER} {PAYEE} 5 rent\t{text}")[0]
            recorded = bank.payment(paid, "linearizable")
            assert recorded and recorded.operation == Transfer(PAYER, PAYEE, 5, "rent", text.encode())


def test_it_sends_and_reads_a_recall(language: str, tmp_path: Path) -> None:
    """Only the example in TypeScript has notices. The others must read past one."""
    paid, offered = str(uuid.uuid4()), str(uuid.uuid4())
    with (
        founded(tmp_path, 1) as live,
        live.client(1) as bank,
        example(language, live, live.key_path(2), "accept") as payee,
    ):
        assert next_words(payee) == "waiting for offers".split()
        assert bank.pay(paid, Transfer(PAYER, PAYEE, 1)).settled
        with example("typescript", live, live.key_path(1), "recall") as payer:
            assert " settled " in payer.communicate(f"{uuid.uuid4()} {paid} 2 DUPL")[0]
        if language == "typescript":
            assert next_words(payee) == f"{paid} recall from member 1 DUPL".split()
        bank.offer(offered, Transfer(PAYER, PAYEE, 1), 1000 * PATIENCE_S)
        assert next_words(payee)[:2] == [offered, "settled"]


def test_it_pays_once_after_the_floor_has_risen(language: str, tmp_path: Path) -> None:
    def pay(since: int) -> str:
        with example(language, live, live.key_path(1), "pay", str(since)) as process:
            return "".join(process.communicate(payment))

    payment = f"{uuid.uuid4()} {PAYER} {PAYEE} 5"
    with founded(tmp_path, 1) as live, live.client(1) as bank:
        floor = max(bank.pay(uuid.uuid4(), Transfer(PAYER, PAYEE, 1)).place.height for _ in range(3))
        operator = "--profile", live.profile_path, "--key", live.dir / "keys/operator.key"
        order = tmp_path / "floor.order"
        live.run("floor", "raise", "--to", floor, "--give-up", f"1-{floor - 1}", "--propose", order, *operator)
        for key in live.dir.glob("approvers/approver-*.key"):
            live.run("order", "approve", order, "--key", key, "--profile", live.profile_path)
        live.run("order", "submit", order, *operator)
        assert "too_old" in pay(1).lower()
        assert " settled " in pay(floor) == pay(floor)
        assert bank.balance(PAYER, "linearizable").balance == FUNDS - 8
