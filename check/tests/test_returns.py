"""A log may not call a settled payment unknown, even if its return was first ordered before it."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from outsider.contract import pb, transfer
from outsider.history import Findings, History
from outsider.model import Account, Limits
from outsider.record import Call
from outsider.settlement import LedgerWithSettlement

RULE = "R each outcome follows the rules"
PAYER, PAYEE = 1, 2


def returned(verdict: int, refusal: int = 0, id: str = "return") -> pb.LogEntry:
    back = pb.Return(transfer=transfer(PAYEE, PAYER, 5), payer=PAYER, payment_id="payment", reason="AC04")
    request = pb.Request(payment_id=id, return_payment=back)
    return pb.LogEntry(member=PAYEE, request=request, verdict=verdict, refusal=refusal)


PAYMENT = pb.Request(payment_id="payment", transfer=transfer(PAYER, PAYEE, 5))
PAID = pb.LogEntry(member=PAYER, request=PAYMENT, verdict=pb.VERDICT_SETTLED)
HELD_BACK = returned(pb.VERDICT_OVER_BOUND)
UNKNOWN = returned(pb.VERDICT_REFUSED, pb.REFUSAL_UNKNOWN_PAYMENT)
SETTLED = returned(pb.VERDICT_SETTLED)


def funded() -> LedgerWithSettlement:
    ledger = LedgerWithSettlement()
    for member in (PAYER, PAYEE):
        ledger.rows |= {("account", member): Account(member, "XTS", 10), ("limits", member): Limits()}
    return ledger


@pytest.mark.parametrize(
    ("log", "is_true"),
    [
        pytest.param([[HELD_BACK], [PAID], [UNKNOWN]], False, id="paid after the search"),
        pytest.param([[HELD_BACK], [PAID], [SETTLED]], True, id="found by a late search"),
        pytest.param([[HELD_BACK], [UNKNOWN], [PAID]], True, id="refused before it was paid"),
        pytest.param([[PAID], [UNKNOWN]], False, id="no second search"),
        pytest.param([[PAID], [HELD_BACK], [UNKNOWN]], False, id="paid before the search"),
        pytest.param([[HELD_BACK, PAID], [UNKNOWN]], False, id="paid in the searched block"),
        pytest.param([[returned(pb.VERDICT_OVER_BOUND, id="other")], [PAID], [UNKNOWN]], False, id="another's search"),
        pytest.param([[HELD_BACK], [SETTLED], [PAID]], False, id="returned before it was paid"),
    ],
)
def test_a_return_that_races_its_payment(
    log: list[list[pb.LogEntry]], is_true: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    findings = replay(log, monkeypatch)[1]
    assert findings.tried[RULE] == 2
    assert (RULE not in findings.broken) == is_true


@pytest.mark.parametrize(
    ("log", "times_sent", "is_true"),
    [
        pytest.param([[PAID], [HELD_BACK], [SETTLED]], 1, True, id="a gateway that lagged"),
        pytest.param([[HELD_BACK], [PAID], [HELD_BACK]], 1, True, id="a search that went out of date"),
        pytest.param([[PAID], [HELD_BACK], [HELD_BACK]], 2, True, id="two gateways that lagged"),
        pytest.param([[PAID], [HELD_BACK], [HELD_BACK]], 1, False, id="a second search that missed it"),
        pytest.param([[HELD_BACK]] * 5, 1, False, id="a fifth ordering"),
    ],
)
def test_a_return_is_over_bound_only_for_a_reason(log, times_sent, is_true, monkeypatch):
    broken = replay(log, monkeypatch, times_sent)[1].broken
    assert any(rule.startswith("R a return waits") for rule in broken) != is_true


@pytest.mark.parametrize("orderings", [0, 1, 4])
def test_its_sender_may_be_told_so_only_if_the_log_says_so(orderings, monkeypatch):
    assert bool(replay([[HELD_BACK]] * orderings + [[PAID]], monkeypatch)[0].over_bound) == (orderings > 0)


def replay(log, monkeypatch, times_sent=1):
    monkeypatch.setattr("outsider.history.LedgerWithSettlement", funded)
    blocks = [pb.LogBlock(height=height, entries=entries) for height, entries in enumerate(log, 1)]
    calls = [Call("ReadLog", 0, 0, 0, 1, 2, None, pb.ReadLogResponse(blocks=blocks))]
    for height in range(len(log) + 1):
        calls.append(Call("GetHeader", 0, 0, 0, 1, 2, None, SimpleNamespace(header=pb.Header(height=height))))
    for entry in {entry.request.payment_id: entry for entries in log for entry in entries}.values():
        sent = Call("SubmitBatch", 0, 0, 0, 1, 2, pb.SubmitBatchRequest(requests=[entry.request]), None)
        calls += [replace(sent, member=entry.member)] * times_sent
    findings = Findings()
    return History(SimpleNamespace(calls=calls), findings), findings
