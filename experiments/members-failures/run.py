#!/usr/bin/env python3
"""Replays offers while one member fails, and prints what the other members waited, second by second.

    run.py quiet|silent-payee|repeats PAYMENTS_A_SECOND DIR [KESTREL-LAB]

`silent-payee` gets a third of the offers and reads no feed for 8 s. Those that it misses expire at one moment, and it
then accepts them all too late. `repeats` sends its first 3 s of offers again and again, at twice the whole rate.
"""

import csv
import json
import random
import subprocess
import sys
from collections import defaultdict
from itertools import accumulate
from pathlib import Path

MEMBERS, ACCOUNTS_EACH, SECONDS, FAILING = 210, 500, 14, 1
FROM_US, EXPIRY_US, UNTIL_US = 3_000_000, 9_000_000, 11_000_000

kind, rate, directory = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3])
lab = sys.argv[4] if len(sys.argv) > 4 else "target/release/kestrel-lab"
members = range(1, MEMBERS + 1)
shares = list(accumulate(1 / member for member in members))


def account(member: int) -> int:
    return member * 1000 + random.randrange(ACCOUNTS_EACH)


def offers() -> list[list[int]]:
    rows = []
    for nth in range(rate * SECONDS):
        at_us, lifetime_ms = nth * 1_000_000 // rate, 20_000
        payer, payee = random.choices(members, cum_weights=shares, k=2)
        if kind == "silent-payee" and random.random() < 0.2:
            payee = FAILING
        if payee == payer:
            payee = payer % MEMBERS + 1
        if kind == "silent-payee" and payee == FAILING and FROM_US <= at_us < EXPIRY_US - 500_000:
            lifetime_ms = (EXPIRY_US - at_us) // 1000
        rows.append([at_us, payer, 0, 0, account(payer), account(payee), 1, nth + 1, lifetime_ms, 300, 1, 0])
    if kind == "repeats":
        old = [row for row in rows if row[1] == FAILING and row[0] < FROM_US]
        rows += [[at_us, *random.choice(old)[1:]] for at_us in range(FROM_US, UNTIL_US, 500_000 // rate)]
    return sorted(rows)


def write(name: str, header: str, rows: list[list[int]]) -> None:
    (directory / name).write_text("\n".join([header, *(",".join(map(str, row)) for row in rows)]) + "\n")


directory.mkdir(parents=True, exist_ok=True)
trace = offers()
accounts = [[member * 1000 + nth, member, 10**9] for member in members for nth in range(ACCOUNTS_EACH)]
write("genesis.csv", "account,member,balance", [[1, 0, 0], *accounts])
write("trace.csv", "at_us,member,client,seq,from,to,amount,id,lifetime_ms,details,react,react_ms", trace)
write("pauses.csv", "member,from_us,until_us", [[FAILING, FROM_US, UNTIL_US]] * (kind == "silent-payee"))
files = ["--genesis", directory / "genesis.csv", "--trace", directory / "trace.csv", "--record", directory / "out"]
run = subprocess.run([lab, "bench", *files, "--link-mbit", "1000", "--json"], stdout=subprocess.PIPE, check=False)
report = json.loads(run.stdout)
print({key: report.get(key) for key in ("offered", "answered", "wrong", "failovers", "problems", "follower_cores_max")})

waits_ms = defaultdict(list)
with (directory / "out/answers.csv").open() as answers:
    for answer in csv.DictReader(answers):
        at_us, payer, *_ = trace[int(answer["row"])]
        if payer != FAILING:
            waits_ms[at_us // 1_000_000].append((int(answer["answered_us"]) - at_us) / 1000)
for second, waits in sorted(waits_ms.items()):
    print(f"{second:2} s: the others' p99 {sorted(waits)[len(waits) * 99 // 100]:.0f} ms, longest {max(waits):.0f}")
