# Verdict: holds (found)
"""The clients of release 0.3.0 meet this build's gateway, and this build's clients meet a gateway of 0.3.0.

Promised (docs/versions.md): both work during an upgrade. The old clients read the stream's `recovered`, and an old
logbook pays once the floor has passed a recovery. A time as `since` holds at a gateway that ignores that field, and an
answer that finds no offer there is not called refused. The old Python client comes from this repository's history.
"""

import os
import shutil
import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path

import cluster
import kestrel
from desk import PATIENT
from kestrel import Accept, Client, Profile, TooOld, Transfer, Unknown
from known_kit import Site, new_id, verdict
from operator_kit import Operator
from rust_kit import pass_retention

PREVIOUS = os.path.abspath(os.environ["KESTREL_PREVIOUS"])
OLD_PROGRAM = """
import sys
from kestrel import Client, Logbook, Profile, Recovered, Transfer
with Client(Profile.load(sys.argv[1]), open(sys.argv[2]).read(), deadline_s=60) as bank:
    [end] = bank.submit_batch(1, [(1, Transfer(101, 201, 2))], timeline=12345)
    assert isinstance(end, Recovered), end
    with Logbook(bank, 7, "logbook") as logbook:
        assert logbook.submit("invoice", Transfer(101, 201, 700)).settled
"""
source = subprocess.check_output(["git", "archive", "e79a9a1c:clients/python/src"])

desk = Operator(replicas=1, sets=["execution.trial_rules=true"]).open()
(old := desk.home / "old").mkdir()
subprocess.run(["tar", "-xC", old], input=source, check=True)
shutil.copytree(Path(kestrel.__file__).with_name("v1"), old / "kestrel/v1")
desk.activate_the_trial_rules()
desk.run("backup --out backup")
desk.restore("backup")
desk.fill_the_table_of_ids()
pass_retention(desk, desk.next_height())
line = f"transfer --from 101 --to 201 --amount 2 --client 1 --seq 1 --timeline 12345 --json {PATIENT}"
code, said = desk.cli(*line.split(), member=1, program=PREVIOUS)
assert code == 5 and '"verdict":"recovered"' in said, said
command = [sys.executable, "-c", OLD_PROGRAM, desk.dir / "cluster.toml", desk.key(1)]
subprocess.run(command, env=os.environ | {"PYTHONPATH": os.pathsep.join([str(old), *sys.path])}, check=True)
assert desk.gained(201) == 700

cluster.KESTREL = PREVIOUS
site = Site(replicas=1, port=cluster.PORT + 10)
cluster.KESTREL = cluster.THIS_BUILD
site.start(0, program=PREVIOUS)
site.bootstrap()
with Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), deadline_s=60) as bank:
    assert isinstance(bank.answer_batch([Accept(2, new_id())])[0], Unknown)
    site.ask(f"offer accept {new_id()} --payer 2", 1, exits=5)
    id, start = new_id(), datetime.now(UTC)
    assert bank.pay(id, Transfer(101, 201, 7), since=start).settled
    pass_retention(site, site.next_height())
    [again] = bank.pay_batch([(id, Transfer(101, 201, 7))], since=start)
    assert isinstance(again, TooOld), again
    assert bank.pay(new_id(), Transfer(102, 202, 7), since=datetime.now(UTC)).settled
line = "transfer --from 101 --to 201 --amount 7 --seq 1 --id"
site.ask(f"{line} {id} --client 5 --since {start:%FT%T.%fZ}", 1, exits=5)
site.ask(f"{line} {new_id()} --client 6 --since {datetime.now(UTC):%FT%T.%fZ}", 1)
site.ask("transfer --from 102 --to 202 --amount 7", 1)
verdict((paid := site.gained(201)) != 14 and f"two ids of 7 have paid {paid}")
