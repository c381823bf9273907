#!/usr/bin/env python3
"""Runs the benchmark on a build with trace.patch, and says where site 6's wait goes.

Each batch is followed along its critical path: through the replica whose vote came fourth.
"""

import bisect
import collections
import json
import os
import subprocess
import sys
import tempfile

WAN = [[int(ms) * 1000 for ms in line.split(",")] for line in open("crates/wan/wan7.csv")]
GATEWAY, LEADER = 6, 3
STAGES = "seal hop1 cut hop2 dispatch execute to-log log-queue sync sign hop3 answer".split()


def read(path):
    notes = collections.defaultdict(list)
    for line in open(path):
        if line.endswith("\n"):
            at, what, a, b = line.split()
            notes[what].append((int(at), int(a), int(b)))
    return notes


def first(notes, peer=None):
    return {a: at for at, a, b in reversed(notes) if peer in (None, b)}


def paths(all_notes):
    """Yields (when, requests, voter, the microseconds of each stage) for each batch."""
    gateway, leader = all_notes[GATEWAY], all_notes[LEADER]
    submitted, sealed = first(gateway["submit"]), sorted(gateway["parcel>"])
    arrived, cut = first(leader["parcel<"], GATEWAY), first(leader["block>"])
    parcels, votes = collections.defaultdict(list), collections.defaultdict(list)
    for _, number, height in gateway["holds"]:
        parcels[height].append(number)
    for at, height, voter in gateway["vote<"] + [(at, h, GATEWAY) for h, at in first(gateway["vote>"]).items()]:
        votes[height].append((at, voter))
    sealed = first(sealed)
    marks = [{what: first(notes[what]) for what in ("block<", "execute", "executed")} for notes in all_notes]
    for mark, notes in zip(marks, all_notes, strict=False):
        mark["vote>"] = first(notes["vote>"])
        mark["write"] = {height: (at, write) for at, height, write in notes["write"]}
        mark["synced"] = [write for _, write, _ in notes["synced"]]
        mark["rounds"] = [at for at, _, _ in notes["log"]]
    for answered, call, packed in gateway["answer"]:
        try:
            height, start = packed >> 20, submitted[call]
            number = next((n for n in reversed(parcels[height]) if sealed.get(n - 1, 0) < start), parcels[height][0])
            heard, voter = sorted(votes[height])[3]
            mark, notes = marks[voter], all_notes[voter]
            written, write = mark["write"][height]
            synced = notes["synced"][bisect.bisect_left(mark["synced"], write)][0]
            ended, took, _ = notes["log"][bisect.bisect_left(mark["rounds"], synced)]
            times = [
                start,
                sealed[number],
                arrived[number],
                cut[height],
                mark["block<"].get(height, cut[height]),
                mark["execute"][height],
                mark["executed"][height],
                written,
                max(written, ended - took),
                synced,
                mark["vote>"][height],
                heard,
                answered,
            ]
        except (KeyError, IndexError):
            continue
        spent = [b - a for a, b in zip(times, times[1:], strict=False)]
        spent[1] -= WAN[GATEWAY][LEADER]
        spent[3] -= WAN[LEADER][voter]
        spent[10] -= WAN[voter][GATEWAY]
        # A slower way than the floor's is charged apart.
        detour = WAN[GATEWAY][LEADER] + WAN[LEADER][voter] + WAN[voter][GATEWAY] - 115_000
        yield start, packed & 0xFFFFF, voter, spent + [detour]


def quantile(values, share):
    return sorted(values)[int(len(values) * share)] / 1000


with tempfile.TemporaryDirectory(dir="/dev/shm") as traces:
    command = [os.environ.get("B", "target/release") + "/kestrel-lab", "bench", "--json", *sys.argv[1:]]
    run = subprocess.run(
        command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env={**os.environ, "KESTREL_TRACE": traces}
    )
    all_notes = [read(f"{traces}/{replica}") for replica in range(7)]
report = json.loads(run.stdout)
batches = [(start, spent) for start, requests, _, spent in paths(all_notes) for _ in range(requests)]
batches.sort(key=lambda batch: sum(batch[1]))
tail, totals = batches[len(batches) * 99 // 100 :], [115_000 + sum(spent) for _, spent in batches]
print("stage: median/p99/mean in the slowest 1%")
print(
    *(
        f"{name} {quantile(column, 0.5):.2f}/{quantile(column, 0.99):.1f}/"
        f"{sum(column[-len(tail) :]) / len(tail) / 1000:.1f}"
        for name, column in zip(STAGES + ["detour"], zip(*(spent for _, spent in batches), strict=False), strict=False)
    ),
    sep="; ",
)
zero, spells = min(start for start, _ in batches), {}
for start, spent in batches[len(batches) * 995 // 1000 :]:
    spells[(start - zero) // 200_000] = (sum(spent), (STAGES + ["detour"])[spent.index(max(spent))])
print(
    "spells:",
    *(
        f"{at / 5}s+{us // 1000}{why}"
        for at, (us, why) in sorted(sorted(spells.items(), key=lambda it: -it[1][0])[:12])
    ),
)
for worker, least in (("snapshots", 15_000), ("archive", 15_000), ("execution", 5000), ("log", 8000)):
    slow = collections.defaultdict(list)
    for notes in all_notes:
        for at, took, _ in notes[worker]:
            if took >= least and at > zero:
                slow[(at - took - zero) // 200_000].append(took)
    worst = sorted(sorted(slow.items(), key=lambda it: -sum(it[1]))[:7])
    print(f"slow {worker}:", *(f"{at / 5}s:{len(took)}x{max(took) // 1000}" for at, took in worst))
site = report["sites"][GATEWAY]
print(
    "gateway",
    *(f"{quantile(totals, share):.1f}" for share in (0.5, 0.99, 0.999)),
    "member",
    site["p50_ms"],
    site["p99_ms"],
    site["p999_ms"],
    "cores",
    report["leader_cores"],
    report["follower_cores_max"],
    "wrong",
    report["wrong"],
)
