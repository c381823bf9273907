"""The storm excuses only the restarts that docs/runbooks.md describes under "Paused and restored machines"."""

import json
from pathlib import Path

import pytest

from outsider.cluster import REPLICAS
from outsider.history import Findings
from outsider.record import Note
from outsider.storm import logs

RESTARTS = "ERROR the replica restarts: this machine was paused or restored from a snapshot: {}. The replica starts"
NO_WITNESS = RESTARTS.format(
    "too few peers in touch have an earlier reading of its clock, and by the wall clocks it may have lost time"
)
VOUCHED = "ERROR the replica restarts: the operator has vouched for it, and its machine may have been paused"
EVIDENCE = [
    "its clock has lost 1.2 s against those of its peers",
    "its clock has lost time, in which a later process of this replica has run",
    "replica 2 has had a heartbeat that this process does not remember sending",
    "replica 2 has had a vote that this replica does not remember casting",
    "a final block holds a batch of this process that it does not remember sending",
    "a peer holds a block of this replica's, at height 7, that it does not remember cutting",
    "the hypervisor's generation counter has changed",
]
# Who has rebooted in a round, and whether a wall clock was wrong.
Faults = tuple[list[int], bool]
CALM: Faults = ([], False)
WORST: Faults = (list(REPLICAS), True)


def objections(out: Path, rounds: list[Faults], line: str, during: int) -> list[str]:
    """Replica 0 logs the line in that round."""
    notes, log = [], ""
    for n, (rebooted, had_wrong_clock) in enumerate([*rounds, CALM]):
        log += f"{line}\nINFO started\n" if n == during else "INFO trusted\n"
        notes.append(Note("round", json.dumps(logs.Round(rebooted, had_wrong_clock, [len(log)] * 7)), n, n))
    for replica in REPLICAS:
        logs.path_of(out, replica).write_text("" if replica else log)
    logs.judge(out, notes[:-1], findings := Findings())
    return list(findings.broken)


@pytest.mark.parametrize(
    ("rounds", "line", "during"),
    [
        ([([1, 2], True)], NO_WITNESS, 0),
        ([([0], True)], NO_WITNESS, 0),
        ([([0], True)], VOUCHED, 0),
        ([WORST, CALM], NO_WITNESS, 1),
        ([WORST], NO_WITNESS, 1),
    ],
)
def test_a_wrong_clock_and_no_witness_excuse_a_restart(
    tmp_path: Path, rounds: list[Faults], line: str, during: int
) -> None:
    assert objections(tmp_path, rounds, line, during) == []


@pytest.mark.parametrize(
    ("rounds", "line", "during"),
    [
        *(([WORST], RESTARTS.format(it), 0) for it in EVIDENCE),
        ([(list(REPLICAS), False)], NO_WITNESS, 0),
        ([(list(REPLICAS), False)], VOUCHED, 0),
        ([([1], True)], NO_WITNESS, 0),
        ([([1, 2, 3, 4], True)], VOUCHED, 0),
        ([CALM, WORST], NO_WITNESS, 0),
        ([WORST, CALM, CALM], NO_WITNESS, 2),
        ([WORST, CALM], NO_WITNESS, 2),
        ([], NO_WITNESS, 0),
        ([WORST], NO_WITNESS + "\n" + RESTARTS.format(EVIDENCE[0]), 0),
    ],
)
def test_any_other_restart_breaks_the_promise(tmp_path: Path, rounds: list[Faults], line: str, during: int) -> None:
    assert objections(tmp_path, rounds, line, during) == ["6 no replica mistakes a fault for a restore"]


def test_nothing_excuses_a_panic(tmp_path: Path) -> None:
    assert objections(tmp_path, [WORST], "Thread `core` panicked at", 0) == ["6 no thread of a replica panics"]
