"""Judges the replicas' logs: no thread panics, and no replica restarts itself unless docs/runbooks.md says that it may.

A storm restores no machine with its memory, so no replica can have evidence of a restore. But one that hears too few
peers with an earlier reading of its clock must go by wall clocks, and cannot rule out a restore if one is wrong.
"""

import json
import re
from pathlib import Path
from typing import NamedTuple

from ..cluster import REPLICAS
from ..history import Findings
from ..record import Note

RESTART = re.compile(rb"the replica restarts.*")
NO_WITNESS = " an earlier reading of its clock,"
VOUCHED = ": the operator has vouched for it,"
# A replica in doubt restarts only while it hears four peers, and three with earlier readings would end its doubt.
REBOOTED_MIN = 2


class Round(NamedTuple):
    """What a storm notes at the end of each round."""

    rebooted: list[int]  # those that have lost their readings of their peers' clocks, or whose clocks began anew
    had_wrong_clock: bool
    logged_bytes: list[int]  # the length of each replica's log


def path_of(out: Path, replica: int) -> Path:
    return out / f"replica-{replica}.log"


def may_restart(replica: int, words: str, rounds: list[Round]) -> bool:
    rebooted = {it for round in rounds for it in round.rebooted}
    if not any(round.had_wrong_clock for round in rounds):
        return False
    if VOUCHED in words:  # A storm vouches only for replicas that it has rebooted.
        return replica in rebooted
    return NO_WITNESS in words and (replica in rebooted or len(rebooted) >= REBOOTED_MIN)


def judge(out: Path, notes: list[Note], findings: Findings) -> None:
    rounds = [Round(*json.loads(note.text)) for note in notes if note.kind == "round"]
    for replica in REPLICAS:
        log = path_of(out, replica).read_bytes()
        _, panic, rest = log.partition(b"panicked")
        findings.hold("6 no thread of a replica panics", not panic, "replica", replica, panic + rest[:300])
        unlawful = []
        for found in RESTART.finditer(log):
            # The round before counts too: a healthy cluster may not have exchanged and saved all its readings yet.
            n = sum(round.logged_bytes[replica] <= found.start() for round in rounds)
            if not may_restart(replica, words := found[0].decode(), recent := rounds[max(n - 1, 0) : n + 1]):
                unlawful += [words, "after", recent]
        findings.hold("6 no replica mistakes a fault for a restore", not unlawful, "replica", replica, *unlawful)
