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
# Release 0.4.0 says the first, and later ones the second.
NO_WITNESS = ": no peer in touch has an earlier reading of its clock,"
FEW_WITNESSES = ": too few peers in touch have an earlier reading of its clock,"
VOUCHED = ": the operator has vouched for it,"
# A replica in doubt restarts only while it hears this many peers.
HEARD_MIN = 4
# Three that bear out its clock would end its doubt, so at least this many do not.
SILENT_MIN = 2


class Round(NamedTuple):
    """What a storm notes at the end of each round."""

    rebooted: list[int]  # those that have lost their readings of their peers' clocks, or whose clocks began anew
    wrong_clocks: list[int]
    logged_bytes: list[int]  # the length of each replica's log


def path_of(out: Path, replica: int) -> Path:
    return out / f"replica-{replica}.log"


def may_restart(replica: int, words: str, past: list[Round], recent: list[Round]) -> bool:
    rebooted = {it for round in recent for it in round.rebooted}
    if not any(round.wrong_clocks for round in recent):
        return False
    if VOUCHED in words:  # A storm vouches only for replicas that it has rebooted.
        return replica in rebooted
    if replica in rebooted or len(rebooted) >= HEARD_MIN:
        return NO_WITNESS in words or FEW_WITNESSES in words
    # A date that was saved from a wrong clock can outlast the round.
    wrong = {it for round in past + recent for it in round.wrong_clocks}
    return FEW_WITNESSES in words and len(rebooted if replica in wrong else rebooted & wrong) >= SILENT_MIN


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
            recent = rounds[max(n - 1, 0) : n + 1]
            if not may_restart(replica, words := found[0].decode(), rounds[:n], recent):
                unlawful += [words, "after", recent]
        findings.hold("6 no replica mistakes a fault for a restore", not unlawful, "replica", replica, *unlawful)
