"""The rules on signatures and orders can fail. Each test doctors a true record of a signed ledger in one way."""

import time
from collections.abc import Callable
from pathlib import Path
from random import Random
from types import SimpleNamespace

import pytest

from outsider import record, session
from outsider.cluster import Cluster
from outsider.contract import ROOT, pb
from outsider.judge import Judge, report
from outsider.record import Record

CALLS_EACH = 500


@pytest.fixture(scope="module")
def directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    out = tmp_path_factory.mktemp("record")

    def until_enough_calls(*_: object) -> None:
        paths = [out / f"clients-{n}.jsonl" for n in range(3)]
        while not all(path.exists() and path.read_text().count('"code": "OK"') > CALLS_EACH for path in paths):
            time.sleep(1)

    with Cluster(ROOT / "target/release/kestrel", out, Random(1), signed=True) as cluster:
        options = SimpleNamespace(seed=1, workers=1, rate=400, storm=False)
        session.record(cluster.directory, out, options, until_enough_calls)
    return out


def blocks(r: Record) -> list[pb.LogBlock]:
    return [block for call in r.calls if call.method == "ReadLog" and call.response for block in call.response.blocks]


def settle(r: Record, verdict: int) -> None:
    for entry in (it for block in blocks(r) for it in block.entries if it.verdict == verdict):
        entry.verdict = pb.VERDICT_SETTLED


def drop_an_approver(r: Record) -> None:
    for batch in (it for block in blocks(r) for it in block.batches):
        del batch.approvers[1:]


def obey_flawed_calls(r: Record) -> None:
    for call in r.calls:
        if call.flaw and call.method == "SubmitTransfer":
            call.code, call.response = "OK", pb.Answer(verdict=pb.VERDICT_SETTLED)


def alter_what_was_signed(r: Record) -> None:
    for call in r.calls:
        if call.method == "GetReceipt" and call.response and call.response.HasField("authorisation"):
            call.response.authorisation.signature.expires_s += 1


DOCTORS: dict[str, Callable[[Record], None]] = {
    "K a dated attempt": lambda r: settle(r, pb.VERDICT_MISTIMED),
    "K a flawed batch": lambda r: settle(r, pb.VERDICT_NOT_PERMITTED),
    "K a receipt proves": alter_what_was_signed,
    "K an order has": drop_an_approver,
    "K nothing comes of": obey_flawed_calls,
    "K the log names": drop_an_approver,
}


def test_the_true_record_passes_and_each_rule_has_a_doctor(directory: Path) -> None:
    true = record.load(directory)
    findings = Judge(true).run()
    assert not findings.broken, report(true, findings)
    assert [rule for rule in findings.tried if rule.startswith("K") and not rule.startswith(tuple(DOCTORS))] == []


@pytest.mark.parametrize("rule", DOCTORS)
def test_a_doctored_record_fails(directory: Path, rule: str) -> None:
    doctored = record.load(directory)
    DOCTORS[rule](doctored)
    assert any(name.startswith(rule) for name in Judge(doctored).run().broken)
