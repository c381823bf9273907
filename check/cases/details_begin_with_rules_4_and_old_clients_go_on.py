# Verdict: holds (details)
"""Details across the upgrade from the real release 0.3.0.

Until rules 4 they are refused, and never dropped. What 0.3.0 recorded gets its first outcome when it is repeated with
details. The command line and the Python client of 0.3.0 read a payment that has details, and verify its receipts.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import uuid
from pathlib import Path

import kestrel
from cluster import KESTREL
from disks_kit import OPENING, Site, transfer, wait_for

PREVIOUS, DETAILS = os.environ["KESTREL_PREVIOUS"], {"details": b"Anna Berg".hex()}
OLD_PAYEE = """
import sys
from kestrel import Client, Profile
profile, key, id = sys.argv[1:]
with Client(Profile.load(profile), open(key).read()) as payee:
    offer = payee.find_payments(id).events[0]
    assert type(payee.receipt(offer.place).fact).__name__ == "Offered"
    assert payee.accept(1, id).settled
"""
site = Site(PREVIOUS, init=["--bearer-only"]).found()


def submit(*requests, at=0):
    return site.api(at, "/v1/batches", {"client": "1", "requests": list(requests)})


def by_id(**operation):
    return {"payment_id": str(uuid.uuid4())} | operation


def recall(payment):
    return by_id(notify={"to": "2", "payer": "1", "payment_id": payment["payment_id"], "kind": "recall"})


old = [by_id(transfer=transfer(101, 201, 1)), {"seq": "1", "transfer": transfer(101, 201, 2)}]
new = by_id(offer={"transfer": transfer(101, 201, 4), "lifetime_ms": 3_600_000}) | DETAILS
first = submit(*old)["answers"]
assert submit(new)["code"] == "invalid"

for i in site.all:
    site.stop(i, how=signal.SIGTERM)
    site.start(i, program=KESTREL)
    assert site.ready(i), site.log(i)[-2000:]
    problem = submit(new, at=i)
    assert problem["code"] == "invalid" and "details need rules 4" in problem["detail"], problem
    problem = submit(recall(old[0]), at=i)
    assert problem["code"] == "invalid" and "need rules 4" in problem["detail"], problem
site.program = KESTREL
wait_for(lambda: site.cli("rules", "activate", 4)[0] == 0, "rules 4 are in force")

for i in site.all:
    assert submit(*(it | DETAILS for it in old), at=i)["answers"] == first
(made,) = submit(new)["answers"]
assert made["verdict"] == "settled", made
assert [it["verdict"] for it in submit(recall(old[0]), recall(new))["answers"]] == ["settled"] * 2

receipt = site.home / "receipt.json"
for member in 0, 1, 2:
    receipt.write_text(site.run("receipt", "{height}:{index}".format(**made), member=member, program=PREVIOUS))
    assert json.loads(site.run("verify", receipt, "--json", program=PREVIOUS))["valid"]
    assert new["payment_id"] in site.run("payment", new["payment_id"], member=member, program=PREVIOUS)
for member in 1, 2:
    assert new["payment_id"] in site.run("feed", member=member, program=PREVIOUS)
    assert "recall" in site.run("feed", member=member)

source = subprocess.check_output(["git", "archive", "e79a9a1c:clients/python/src"])
subprocess.run(["tar", "-xC", site.home], input=source, check=True)
shutil.copytree(Path(kestrel.__file__).with_name("v1"), site.home / "kestrel/v1")
arguments = [site.dir / "cluster.toml", site.key(2), new["payment_id"]]
subprocess.run([sys.executable, "-c", OLD_PAYEE, *arguments], cwd=site.home, check=True)
assert int(site.api(0, "/v1/accounts/201", member=2)["account"]["balance"]) == OPENING + 7
print("holds")
