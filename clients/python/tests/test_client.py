"""The client against real replicas."""

import os
import re
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest
from cluster import FUNDS, KESTREL, PATIENCE_S, Dev, dev

import kestrel
from kestrel import (
    Client,
    Confirm,
    Decision,
    Hold,
    Linked,
    Logbook,
    Place,
    Position,
    Release,
    Transfer,
)
from kestrel.v1 import operation_pb2 as wire


def test_settled_refused_and_conflict_are_told_apart(cluster: Dev) -> None:
    pay = Transfer(101, 201, 5, "invoice-1")
    with cluster.client(1) as bank:
        batch = [(1, pay), (2, Transfer(201, 101, 5)), (1, pay), (1, Transfer(101, 201, 6))]
        first, theft, repeat, reuse = bank.submit_batch(7, batch)
        assert isinstance(first, Decision) and first.settled and repeat == first
        assert isinstance(theft, Decision) and theft.refusal == "not_owner"
        assert isinstance(reuse, kestrel.Conflict)
        assert bank.token >= first.place.height
        assert bank.balance(101).balance == FUNDS - 5
        assert bank.status(7, 1) == kestrel.Recorded(7, 1, pay, first)
        assert (bank.status(7, 3), bank.next_seq(7)) == (None, 3)
        with pytest.raises(kestrel.NotFound):
            bank.balance(201)
        with pytest.raises(kestrel.Invalid):
            bank.submit(7, 3, Transfer(101, 201, 5, "x" * 65))
    with Client(cluster.profile, "kestrel_1_1_" + "0" * 64, PATIENCE_S) as stranger:
        with pytest.raises(kestrel.Unauthenticated):
            stranger.balance(101)


def test_a_batch_that_is_too_large_is_invalid_and_blames_no_replica(cluster: Dev) -> None:
    link = Linked((Transfer(101, 201, 1, "x" * 200),) * 16)
    with cluster.client(1) as bank:
        results = bank.submit_batch(7, [(seq, link) for seq in range(1, 1025)])
        assert all(isinstance(result, kestrel.Invalid) for result in results)
        assert bank.balance(101).balance == FUNDS


@pytest.mark.parametrize("failure", [signal.SIGKILL, signal.SIGSTOP])
def test_calls_fail_over_and_the_feed_goes_on(cluster: Dev, failure: signal.Signals) -> None:
    with cluster.client(1) as bank:
        feed = bank.feed()
        assert bank.submit(7, 1, Transfer(101, 201, 1)).settled
        failed = bank.replica
        assert failed is not None
        os.kill(cluster.pids[failed], failure)
        for seq in range(2, 20):
            assert bank.submit(7, seq, Transfer(101, 201, 1)).settled
            assert bank.balance(101).balance == FUNDS - seq
        seqs: list[int] = []
        give_up_at = time.monotonic() + PATIENCE_S
        while len(seqs) < 19 and time.monotonic() < give_up_at:
            seqs += [entry.sent.seq for entry in feed.next() if entry.sent]
        assert seqs == list(range(1, 20))


def test_without_a_majority_the_deadline_says_why_and_a_retry_pays_once(cluster: Dev) -> None:
    for pid in cluster.pids[1:]:
        os.kill(pid, signal.SIGSTOP)
    with (
        cluster.client(1, deadline_s=2) as hasty,
        pytest.raises(kestrel.Unknown, match="replica 2"),
    ):
        hasty.submit(7, 1, Transfer(101, 201, 5))
    for pid in cluster.pids[1:]:
        os.kill(pid, signal.SIGCONT)
    with cluster.client(1) as bank:
        assert bank.submit(7, 1, Transfer(101, 201, 5)).settled
        assert bank.balance(101).balance == FUNDS - 5


def test_a_statement_adds_up_over_its_pages(cluster: Dev) -> None:
    with cluster.client(1) as bank:
        bank.submit_batch(7, [(seq, Transfer(101, 201, seq)) for seq in range(1, 26)])
        pages = list(bank.statement(101, limit=10))
    assert len(pages) > 1
    assert [entry.change for page in pages for entry in page.entries] == list(range(-1, -26, -1))
    assert (pages[0].opening_balance, pages[-1].closing_balance) == (FUNDS, FUNDS - 325)


def test_every_page_of_a_period_that_has_not_ended_is_interim(cluster: Dev) -> None:
    with cluster.client(1) as bank:
        bank.submit_batch(7, [(seq, Transfer(101, 201, seq)) for seq in range(1, 26)])
        for end, interim in ((None, False), (2**62, True)):
            pages = bank.statement(101, to_time_us=end, limit=10)
            assert [page.interim for page in pages] == [interim] * 3


def test_holds_positions_the_log_and_all_balances_can_be_read(cluster: Dev) -> None:
    pay, reserve = Transfer(101, 201, 5), Transfer(101, 201, 30)
    with cluster.client(1) as bank, cluster.client(0) as operator:
        paid, _, held = bank.submit_batch(7, [(1, pay), (1, pay), (2, Hold(4, reserve, 600_000))])
        assert bank.hold(4).transfer == reserve
        with pytest.raises(kestrel.NotFound):
            bank.hold(5)
        for details in bank.member_details(), operator.member_details(1):
            position = Position(5, 30, None, 5 * FUNDS - 5)
            assert (details.keys, details.positions) == ([1], {"EUR": position})
        with pytest.raises(kestrel.Forbidden):
            bank.member_details(2)

        # More than one page of the log.
        for first in range(3, 20_003, 1000):
            bank.submit_batch(7, [(seq, pay) for seq in range(first, first + 1000)])
        log = [entry.recorded for entry in operator.log()]
        assert [recorded.seq for recorded in log] == list(range(1, 20_003))
        assert [recorded.decision for recorded in log[:2]] == [paid, held]
        [page] = operator.balances()
        assert (page.balances[101], page.balances[201]) == (FUNDS - 100_005, FUNDS + 100_005)
        with pytest.raises(kestrel.Forbidden):
            next(bank.log())


def test_a_logbook_resumes_and_refuses_to_forget(cluster: Dev) -> None:
    path, pay = cluster.home / "logbook", Transfer(101, 201, 5)
    with cluster.client(1) as bank:
        with Logbook(bank, 7, path) as logbook:
            first = logbook.submit("a", pay)
            with pytest.raises(kestrel.LogbookError, match="another process"):
                Logbook(bank, 7, path)
        old = path.read_bytes()
        assert re.fullmatch(rb"kestrel logbook v5 member 1 client 7\n[0-9a-f]{8} > a\n", old)
        path.write_bytes(old + b"tor")
        with Logbook(bank, 7, path) as logbook:
            assert logbook.submit("a", pay) == first
            assert logbook.submit("b", pay).settled
        assert re.fullmatch(re.escape(old) + rb"[0-9a-f]{8} > b\n", path.read_bytes())
        assert bank.balance(101).balance == FUNDS - 10
        for length in range(len(old) + 1):
            path.write_bytes(old[:length])
            with pytest.raises(kestrel.LogbookError, match="old copy"):
                Logbook(bank, 7, path)


def test_a_new_logbook_neither_repeats_nor_hides_a_payment_in_flight(cluster: Dev) -> None:
    path = cluster.home / "logbook"
    with cluster.client(1) as bank:
        with Logbook(bank, 7, path) as logbook:
            in_flight = logbook._enter([("in flight", pay := Transfer(101, 201, 5))])
        path.unlink()
        with Logbook(bank, 7, path) as logbook:
            other, again = logbook.submit_many([("other", pay), ("in flight", pay)])
        assert bank._send(7, in_flight, None) == [again] != [other]
        assert bank.balance(101).balance == FUNDS - 10
        path.unlink()
        for _ in range(2):
            with pytest.raises(kestrel.LogbookError, match="emptied"):
                Logbook(bank, 7, path)


def test_a_member_is_held_to_its_limits_and_keeps_its_numbers(cluster: Dev, tmp_path: Path) -> None:
    seqs = iter(range(1, 100))
    with cluster.client(0) as operator, cluster.client(4) as bank:

        def command(**command: Any) -> None:
            assert operator.submit(8, next(seqs), wire.Admin(**command)).settled

        pay = Transfer(401, 402, 1)
        with kestrel.Logbook(bank, 80, tmp_path / "logbook") as logbook:
            settled = logbook.submit("paid", pay)
            command(set_limits=wire.SetLimits(member=4, suspended=True, weight=2))
            limits = bank.member_details(freshness="linearizable").limits
            assert (limits.suspended, limits.weight, limits.holds_max) == (True, 2, 4096)
            with pytest.raises(kestrel.Suspended):
                logbook.submit("held up", pay)
        command(set_limits=wire.SetLimits(member=4, suspended=False))
        command(retire_clients=wire.RetireClients(member=4, first=80, last=80))
        with kestrel.Logbook(bank, 80, tmp_path / "logbook") as logbook:
            assert logbook.submit("paid", pay) == settled
            with pytest.raises(kestrel.Retired):
                logbook.submit("held up", pay)
            with pytest.raises(kestrel.LogbookError, match="retired"):
                logbook.submit("new", pay)

        command(set_limits=wire.SetLimits(member=4, transfers_per_second=1))
        bank.member_details(freshness="linearizable")
        bank.submit_batch(81, [(seq, pay) for seq in range(1, 1000)])
        with cluster.client(4, deadline_s=3) as impatient:
            with pytest.raises(kestrel.Unknown, match="1 transfers a second"):
                impatient.submit(81, 1000, pay)
        command(set_limits=wire.SetLimits(member=4, transfers_per_second=80_000))
        assert bank.submit(81, 1000, pay).settled


def test_python_and_rust_agree_on_the_receipt_of_every_kind_of_request(cluster: Dev) -> None:
    pay = Transfer(101, 201, 5, "ü" * 32)
    operations: list[kestrel.Operation] = [
        Linked((pay, Transfer(101, 1, 1))),
        pay,
        Hold(1, pay, 60_000),
        Confirm(1, pay),
        Release(1),
        wire.Admin(add_member=wire.AddMember(member=9, name="Nine")),
        wire.Admin(add_key=wire.AddKey(member=9, key=1, hash=bytes(32))),
        wire.Admin(revoke_key=wire.RevokeKey(member=9, key=1)),
        wire.Admin(open_account=wire.OpenAccount(account=9, owner=9, currency="CHF")),
        wire.Admin(set_frozen=wire.SetFrozen(account=9, frozen=True)),
        wire.Admin(close_account=wire.CloseAccount(account=9)),
        wire.Admin(issue=wire.Issue(account=9, amount=3)),
        wire.Admin(set_overdraft=wire.SetOverdraft(account=9, limit=3)),
        wire.Admin(set_debit_cap=wire.SetDebitCap(member=9, currency="CHF", cap=0)),
        wire.Admin(set_debit_cap=wire.SetDebitCap(member=9, currency="CHF")),
        wire.Admin(set_limits=wire.SetLimits(member=9, holds_max=0, weight=2, suspended=True)),
        wire.Admin(retire_clients=wire.RetireClients(member=9, first=1, last=2)),
        wire.Admin(release_holds=wire.ReleaseHolds(member=9, lasting_until_us=3)),
        wire.Admin(confirm_date=wire.ConfirmDate(date_us=4)),
    ]
    with cluster.client(1) as bank, cluster.client(2) as payee:
        proofs, places = [bank.balance_proof(101).to_json()], list[Place]()
        facts = list[kestrel.Fact]()
        for seq, operation in enumerate(operations, 1):
            decision = bank.submit(7, seq, operation)
            receipt = bank.receipt(decision.place)
            assert (receipt.numbers, receipt.place) == ((7, seq), decision.place)
            facts.append(receipt.fact)
            proofs.append(receipt.to_json())
            places.append(decision.place)
        paid, fee = kestrel.Payment(pay, "EUR"), kestrel.Payment(Transfer(101, 1, 1), "EUR")
        assert facts[:6] == [
            kestrel.Settled((paid, fee)),
            kestrel.Settled((paid,)),
            kestrel.Held(1, paid, 60_000),
            kestrel.Settled((paid,)),
            kestrel.Refused("unknown_hold"),
            kestrel.Refused("not_operator"),
        ]
        theirs = payee.receipt(places[0])
        assert (theirs.fact, theirs.numbers) == (kestrel.PartlyHidden((paid,), 1), None)
        proofs.append(theirs.to_json())
    for proof in proofs:
        subprocess.run([KESTREL, "verify"], input=proof.encode(), cwd=cluster.home, check=True)


def test_a_required_certificate_must_be_the_members_own(tmp_path: Path) -> None:
    with dev(tmp_path, 1, "--member-certificates") as cluster:
        key, own, other = (
            (tmp_path / "kestrel-dev/keys" / name).read_text()
            for name in ["member-1.key", "member-1.pem", "member-2.pem"]
        )
        with Client(cluster.profile, key, PATIENCE_S, certificate=own) as bank:
            assert bank.submit(7, 1, Transfer(101, 201, 5)).settled
        impostor = Client(cluster.profile, key, PATIENCE_S, certificate=other)
        with impostor, pytest.raises(kestrel.Unauthenticated):
            impostor.submit(7, 2, Transfer(101, 201, 5))
        with cluster.client(1, deadline_s=1) as bare, pytest.raises(kestrel.Unknown):
            bare.submit(7, 2, Transfer(101, 201, 5))


def test_no_old_copy_of_a_retired_logbook_calls_a_paid_invoice_unpaid(cluster: Dev) -> None:
    """`Retired` says that a payment was never made, and may be sent under another number."""
    path, pay = cluster.home / "logbook", Transfer(101, 201, 5)
    with cluster.client(0) as operator, cluster.client(1) as bank:
        with Logbook(bank, 7, path) as logbook:
            decisions = {"first": logbook.submit("first", pay)}
            logbook._enter([("unsent", pay)])
            decisions["last"] = logbook.submit("last", pay)
        retire = wire.Admin(retire_clients=wire.RetireClients(member=1, first=7, last=7))
        assert operator.submit(8, 1, retire).settled
        whole = path.read_bytes()
        for length in range(len(whole) + 1):
            for name, decision in decisions.items():
                path.write_bytes(whole[:length])
                try:
                    with Logbook(bank, 7, path) as logbook:
                        assert logbook.submit(name, pay) == decision
                except kestrel.LogbookError as error:
                    assert "may have been made" in str(error)
        assert bank.balance(101, "linearizable").balance == FUNDS - 10


def test_a_profile_with_a_timeline_takes_only_what_was_kept(cluster: Dev) -> None:
    """The profile says that the cluster was recovered between the two payments."""
    with cluster.client(1) as bank:
        kept, lost = (bank.receipt(bank.submit(7, n, Transfer(101, 201, n)).place) for n in (1, 2))
        balance = bank.balance_proof(101)
    term = [kept._wire.finality.header, *kept._wire.finality.descendants][-1].term
    point = f"term = {term}\nheight = {kept.place.height}\n"
    path = cluster.home / "kestrel-dev/cluster.toml"
    timeline = f"[timeline]\nfirst_term = {1 << 28}\n[[timeline.branch_points]]\n{point}"
    path.write_text(f"{path.read_text()}\n{timeline}")

    profile = kestrel.Profile.load(path)
    assert kestrel.Receipt.from_json(kept.to_json(), profile).fact == kept.fact
    proof: kestrel.Receipt | kestrel.BalanceProof
    for proof in lost, balance:
        with pytest.raises(kestrel.InvalidProof, match="recovery"):
            type(proof).from_json(proof.to_json(), profile)
    for proof, code in (kept, 0), (lost, 1), (balance, 1):
        text = proof.to_json().encode()
        assert subprocess.run([KESTREL, "verify"], input=text, cwd=cluster.home).returncode == code
