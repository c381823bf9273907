# Verdict: holds (P171 P178 P188 P193)
"""A clearing day under the default policy, by the command line, while three sites are lost and replaced.

Files are cut short by kills, and sent again through the new voters. Those must know every old payment, return and
funding from a history that they copied.
"""

import os
import re
import shutil
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from cluster import PATIENCE_S, Cluster

ROWS, TOTAL, OPENING = 20_000, "200.00", 100_000_000
PATIENT = f"--deadline-ms {PATIENCE_S * 1_000}"
cluster = Cluster(signed=True).found()
os.chdir(cluster.home)
shutil.copy(cluster.dir / "cluster.toml", "founding.toml")
shutil.copy(cluster.dir / "cluster.toml", "offline.toml")
Path("wages.csv").write_text("from,to,amount,reference\n" + "".join(f"101,201,0.01,{n % 5000}\n" for n in range(ROWS)))


def run(line: str, member: int = 0, exits: int = 0) -> str:
    code, said = cluster.cli(*line.split(), member=member, seconds=2 * PATIENCE_S)
    assert code == exits, (line, code, said)
    return said


def order(line: str) -> str:
    run(f"{line} --propose {(file := uuid.uuid4())}")
    for approver in 1, 3:
        run(f"order approve {file} --key {cluster.dir}/approvers/approver-{approver}.key")
    return run(f"order submit {file} {PATIENT}")


def gained(account: int) -> int:
    return int(re.search(r"balance +(\d+)", run(f"balance {account} {PATIENT}"))[1]) - OPENING


def keep_receipt(answer: str, file: str) -> None:
    Path(file).write_text(run("receipt --json " + re.search(r"settled at (\S+)", answer)[1]))


payment, funding = uuid.uuid4(), "account issue 301 --amount 50 --reference in-1"
keep_receipt(run(f"transfer --from 101 --to 201 --amount 1000 --id {payment} {PATIENT}", 1), "old.json")
order(funding)
for seconds in 0.15, 0.25, 0.35, 0.5:
    with suppress(subprocess.TimeoutExpired):
        cluster.cli("file", "send", "wages.csv", "--message-id", "a", "--total", TOTAL, member=1, seconds=seconds)

with ThreadPoolExecutor(6) as pool:
    sending = pool.submit(run, f"file send wages.csv --message-id b --again --total {TOTAL} {PATIENT}", 1)
    time.sleep(0.2)
    cluster.stop(0, 1, 2)
    sending.result()
    keys = {i: re.search("[0-9a-f]{64}", run(f"key new-replica --out {i}.key"))[0] for i in (7, 8, 9)}
    admit = "roster admit " + " ".join(f"127.0.0.1:{cluster.port + 3 * i}={key}" for i, key in keys.items())
    order(admit)
    run(admit)
    for i in keys:
        shutil.move(f"{i}.key", cluster.dir / f"replica-{i}/signing.key")
    cluster.start(*keys)
    assert cluster.ready(*keys)
    sending = pool.submit(run, f"file send wages.csv --message-id c --again --total {TOTAL} {PATIENT}", 1)
    closing = pool.submit(run, f"day close 2020-01-01 {PATIENT}")
    order(change := f"roster change --promote 7,8,9 --drop 0,1,2 --timeout {PATIENCE_S}")
    run(change)
    sending.result()
    closing.result()
    cluster.stop(3, 4, 5)
    for name in "abc":
        run(f"file send wages.csv --message-id {name} --again --total {TOTAL} --profile founding.toml {PATIENT}", 1)
    giving_back = f"return {payment} --amount 300 --reason FOCR {PATIENT}".split()
    assert sorted(pool.map(lambda _: cluster.cli(*giving_back, member=2)[0], range(6))) == [0, 0, 0, 3, 3, 3]

order(funding)
assert (gained(201), gained(301)) == (100 + 3 * ROWS, 50)
order("account overdraft 301 --limit 1000")
run(f"transfer --from 301 --to 302 --amount {OPENING + 1_050}", 3)
for account in 303, 304, 305:
    run(f"withdraw {account} --amount {OPENING} --reference out-1", 3)
run(f"withdraw 302 --amount {2 * OPENING + 51} --reference out-2", 3, exits=3)
keep_receipt(run(f"withdraw 302 --amount {2 * OPENING + 50} --reference out-3", 3), "new.json")
run("verify old.json")
run("verify new.json")
run("verify new.json --profile offline.toml", exits=1)
run("day close 2020-01-01", exits=3)
run("day close 2020-01-02")
assert run("day trial-balance").endswith(f"issued and not withdrawn, {40 * OPENING}.")
run("backup --out backup")
run("audit backup --profile offline.toml")

run(numbered := f"transfer --from 101 --to 401 --amount 5 --id {uuid.uuid4()} --client 9 --seq 1", 1)
run("transfer --from 101 --to 102 --amount 5", 1)
order(cluster.raising_floor())
cluster.cli(*numbered.split(), member=1)
assert gained(401) == 5
print("Everything was paid once.")
