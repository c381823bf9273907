#!/usr/bin/env python3
"""Counts the batches that the real client makes of the default load, one site at a time.

A client batches by its own rate and its gateway's send interval alone. So one replica that takes one
site's members at their full rates stands for that site's gateway.

    count_batches.py DIRECTORY_OF_BINARIES EMPTY_DIRECTORY BASE_PORT
"""

import json
import pathlib
import random
import re
import subprocess
import sys
import urllib.request

binaries, work, port = pathlib.Path(sys.argv[1]), pathlib.Path(sys.argv[2]), int(sys.argv[3])
SECONDS, RATE, MEMBERS = 3, 60_000, 900
genesis, trace, cluster = work / "genesis.csv", work / "trace.csv", work / "cluster"


def run(program, *args):
    return subprocess.run([binaries / program, *map(str, args)], check=True, stdout=subprocess.PIPE, text=True).stdout


def answered_batches():
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{port + 2}/metrics").read().decode()
    return int(re.search(r"^kestrel_wait_seconds_count\S* (\d+)", metrics, re.M)[1])


work.mkdir(exist_ok=True)
genesis.write_text("account,member,balance\n" + "".join(f"{m},{m},10000000000\n" for m in range(1, MEMBERS + 1)))
run("kestrel", "init", "--dir", cluster, "--genesis", genesis, "--no-total", "--replicas", 1, "--base-port", port)
config = next(cluster.glob("*/replica.toml"))
command = [binaries / "kestrel", "start", "--config", config, "--until-stdin-closes"]
with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL):
    run("kestrel", "bootstrap", "--dir", cluster)
    senders = [min(int((MEMBERS + 1) ** random.random()), MEMBERS) for _ in range(SECONDS * RATE)]
    print("site\ttransfers_per_s\tbatches_per_s\tp50_ms\tp99_ms\tpace_ms_max")
    for site in range(7):
        rows, seqs = [], [0] * (MEMBERS + 1)
        for nth, member in enumerate(senders):
            if member % 7 == site:
                seqs[member] += 1
                at_us = int((nth + random.random()) / RATE * 1e6)
                rows.append(f"{at_us},{member},1,{seqs[member]},{member},{member % MEMBERS + 1},1\n")
        trace.write_text("at_us,member,client,seq,from,to,amount\n" + "".join(rows))
        before = answered_batches()
        report = json.loads(
            run("kestrel-lab", "bench", "--json", "--cluster", cluster, "--genesis", genesis, "--trace", trace)
        )
        counts = [len(rows) // SECONDS, (answered_batches() - before) // SECONDS]
        print(site, *counts, *map(report.get, ["p50_ms", "p99_ms", "pace_ms_max"]), sep="\t", flush=True)
