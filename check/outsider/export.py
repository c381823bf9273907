"""A warehouse, which follows `kestrel export` as docs/export.md says, although that is killed again and again."""

import json
import subprocess
from pathlib import Path
from random import Random
from time import monotonic
from typing import Any

from .contract import pb
from .history import Findings, History
from .load import PATIENCE_S, Plan
from .record import Note, Recorder

GIVEN_UP = 4
# It does not know what a recovery has kept, so it takes back so many blocks until its cursor passes.
STEP_BACK_BLOCKS = 100
ENDS = {
    pb.EVENT_KIND_ACCEPTED: "accepted",
    pb.EVENT_KIND_REJECTED: "rejected",
    pb.EVENT_KIND_EXPIRED: "expired",
    pb.EVENT_KIND_CANCELLED: "cancelled",
    pb.EVENT_KIND_HOLD_EXPIRED: "hold_expired",
}
Row = dict[str, Any]


def work(binary: Path, plan: Plan, number: int) -> None:
    random, start, cluster = Random(plan.seed), monotonic(), plan.record / "cluster"
    rows: list[Row] = []

    def export(seconds: float, *options: str) -> int:
        command = [f"{binary}", "export", f"--profile={cluster}/cluster.toml", f"--key={cluster}/keys/operator.key"]
        command += ["--cursor", rows[-1]["cursor"]] if rows else ["--from-height", str(plan.founded + 1)]
        done = subprocess.run(["timeout", "--signal=KILL", str(seconds), *command, *options], capture_output=True)
        rows.extend(map(json.loads, done.stdout.split(b"\n")[:-1]))
        if done.returncode == GIVEN_UP:
            kept = height_of(rows[-1]) - STEP_BACK_BLOCKS
            rows[:] = [row for row in rows if height_of(row) <= kept]
        return done.returncode

    while not plan.stop.wait(0.1):
        export(random.uniform(0.1, 4), "--follow")
    while (code := export(PATIENCE_S)) == GIVEN_UP:
        pass
    # Rows whose cursor the floor has passed cannot be checked against a recovery any more.
    if code == 0:
        Recorder(plan.record, "export").note(Note("export", json.dumps([plan.founded, rows]), start, monotonic()))


def height_of(row: Row) -> int:
    return int(row["height"])


def judge(history: History, findings: Findings, founded: int, rows: list[Row]) -> None:
    last, rule = min(max(map(height_of, rows), default=0), max(history.headers)), "E an export "
    rows = [row for row in rows if height_of(row) <= last]
    keys = [(height_of(row), row["index"], row["leg"]) for row in rows]
    findings.hold(rule + "is in order, and has no repeat", keys == sorted(set(keys)))
    moved, ends = set(), set()
    for key, row in zip(keys, rows, strict=True):
        for side, sign in ("from", -1), ("to", 1):
            if int(row["paid"]) and f"{side}_account" in row:
                moved.add((int(row[f"{side}_account"]), *key, sign * int(row["paid"]), int(row[f"{side}_balance"])))
        if row["kind"] in ENDS.values():
            ends.add((*key[:2], row["kind"], int(row["amount"])))
        elif row["kind"] != "close":
            entry = history.entry(*key[:2])
            refusal = getattr(pb, "REFUSAL_" + row["refusal"].upper()) if "refusal" in row else 0
            shown = (refusal, row.get("payment_id", ""), bytes.fromhex(row.get("details", "")))
            true = (entry.refusal, entry.request.payment_id, entry.request.details)
            findings.hold(rule + "shows each request as the log has it", shown == true, row, entry)
    lines = ((account, *it[:3], *it[4:6]) for account, own in history.statements.items() for it in own)
    due = {it for it in lines if founded < it[1] <= last}
    findings.hold(rule + "has every movement, with its balances", moved == due, sorted(moved ^ due)[:4])
    events = ((at, it) for at, it in history.events.items() if founded < at[0] <= last and it.kind in ENDS)
    ended = {(*at, ENDS[it.kind], it.transfer.amount) for at, it in events}
    findings.hold(rule + "has every end of an offer, and every expiry", ends == ended, sorted(ends ^ ended)[:4])
