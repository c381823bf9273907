# Verdict: holds (P39 P102 P134 P199)
# Verdict under rules 9999: holds (P39 P102 P134 P199)
"""Two voters sleep through a change of the voters, a close and a raised floor. One of them loses its disk.

Each must fetch a snapshot of an epoch that it has never seen, and then help to carry on every hold, offer, return and
business day in it. The archive must give what the floor has passed, and no archived payment may be paid again.
"""

import os
import shutil
import signal
import time
import uuid
from datetime import UTC, datetime
from pathlib import Path

from cluster import PATIENCE_S
from desk import PATIENT, Desk, place
from kestrel import Client, Profile, Transfer
from known_kit import until

SETS = ["storage.retention_mib=1", "storage.snapshot_interval_blocks=10"]
desk = Desk(signed=True, sets=SETS, init=["--net", "EUR"]).open()
run, ask, gained = desk.run, desk.ask, desk.gained
shutil.copy(desk.dir / "cluster.toml", "founding.toml")
paid, offered = uuid.uuid4(), uuid.uuid4()
Path("wages.csv").write_text("from,to,amount\n101,401,0.02\n101,401,0.03\n")
wages = f"file send wages.csv --message-id a --total 0.05 {PATIENT}"
dated_wages = f"{wages} --created {datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ}"
repeated = [
    f"transfer --from 101 --to 201 --amount 1000 --id {paid} --client 9 --seq 1",
    "transfer --from 101 --to 202 --amount 5 --client 9 --seq 2",
    f"offer make --from 101 --to 203 --amount 70 --lifetime-ms 3600000 --id {offered}",
    "hold reserve 1 --from 101 --to 204 --amount 40 --reference order-9 --lifetime-ms 3600000 --client 9 --seq 3",
]
first, *_ = [ask(line, 1) for line in repeated]
run(dated_wages, 1)
ask(f"return {paid} --amount 600 --reason FOCR", 2)
funding = f"order submit {desk.approved('account issue 301 --amount 50 --reference in-1')}"
ask(funding)

desk.admit(7, 8)
desk.stop(5, 6)
change = f"roster change --promote 7,8 --release 0,1 --without 5,6 --timeout {PATIENCE_S}"
run(f"order submit {desk.approved(change)} --without 5,6 {PATIENT}")
run(change)
ask("day close 2020-01-01")

for copy in "ab":
    os.mkdir(copy)
archiver = f"--key {desk.keys}/archiver.key"
archive = f"archive --once --to a --to b {archiver} --keep-days 0"
assert "cannot rise" in run(archive, exits=1)
assert ask(f"receipt {place(first)}", 1)
run(f"account freeze 101 {archiver}", exits=1)
run(f"transfer --from 101 --to 201 --amount 1 {archiver}", exits=1)
run("backup --out monday")
with Client(Profile.load(desk.dir / "cluster.toml"), desk.key(9).read_text(), deadline_s=PATIENCE_S) as filler:
    for first_seq in range(1, 60_000, 1000):
        batch = [(seq, Transfer(901, 902, 2, f"{seq:026}")) for seq in range(first_seq, first_seq + 1000)]
        assert all(it.settled for it in filler.submit_batch(1, batch))
height = desk.next_height()
run(archive, exits=1)
desk.forget_history(height)


def is_increment_refused() -> bool:
    """A replica gives a backup the blocks above its snapshot, even below the floor. New blocks bring new snapshots."""
    desk.next_height()
    shutil.rmtree("friday", ignore_errors=True)
    return desk.attempt("backup --after monday --out friday")[0] == 1


until("the increment to be refused", is_increment_refused, seconds=3 * PATIENCE_S)
ask(f"transfer --from 101 --to 205 --amount 10 --id {(recent := uuid.uuid4())} --since {height}", 1)
ask(f"return {recent} --amount 6 --reason FOCR", 2)

shutil.rmtree(desk.data(6))
desk.stop(*desk.running)
desk.start(2, 3, 4, 7, 8)
assert desk.ready(2, 3, 4, 7, 8)
desk.start(5, 6)
assert desk.ready(5, 6)
began = time.monotonic()
desk.stop(2, 3, 4, how=signal.SIGTERM)
print(f"Three voters stopped within {time.monotonic() - began:.1f} s.")
for i in 5, 6:
    assert "loaded the fetched snapshot" in Path(f"{i}.log").read_text()
    assert desk.api(i, "/v1/accounts/101")["account"]["held"] == "110"
    assert desk.api(i, f"/v1/receipts/{first['height']}/{first['index']}")["code"] == "too_old"

for line in repeated:
    assert ask(f"{line} --profile founding.toml", 1, exits=5)["verdict"] == "too_old"
assert ask(funding, exits=5)["verdict"] == "too_old"
assert "no date" in run(wages, 1, exits=1)
assert "paid twice" in run(dated_wages, 1, exits=1)
assert desk.attempt(f"return {paid} --amount 600 --reason FOCR {PATIENT}", 2)[0] != 0
ask(f"return {recent} --amount 6 --reason FOCR", 2, exits=3)
ask(f"offer accept {offered} --payer 1", 2)
assert ask(repeated[2], 1, exits=5)["verdict"] == "too_old"
assert "order-9" in str(ask(f"receipt {place(ask('hold confirm 1', 1))}", 2))
ask("day close 2020-01-01", exits=3)
settle = "day settle 2020-01-01 --member 1 --account 101 --paid"
ask(f"order submit {desk.approved(f'{settle} 411')}", exits=3)
ask(f"order submit {desk.approved(f'{settle} 410')}")
assert [gained(it) for it in (201, 202, 203, 204, 205, 301, 401)] == [400, 5, 70, 40, 4, 50, 5]

assert "cannot rise" in run(archive, exits=1)
desk.stop(*desk.running)
damaged = next(it for it in Path("a").rglob("*") if it.is_file() and "blocks" in it.parts)
damaged.write_bytes(damaged.read_bytes()[::-1])
run("audit a", exits=1)
run("archive scrub --from a --from b")
run("audit a --profile founding.toml")
Path("archived.json").write_text(run(f"archive receipt {place(first)} --from a"))
assert "1000" in run("verify archived.json")
assert "order-9" in run("archive statement 204 --from a")
assert run("archive day 2020-01-01 --from a").endswith("issued and not withdrawn, 4500000050.")
print("Everything was paid once.")
