# Verdict: holds (lost-refusal)
"""A command that names its timeline is waiting when a recovery comes, and the recovery keeps its payment.

Promised (problem.proto): only `conflict` and `retired` rule out that a payment has settled.
What happened: the command sent the request again by itself, was told `recovered`, and said that nothing was recorded.
Its user had made no earlier attempt, and so had no reason to look the number up before paying under another.
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from kestrel import Client, Invalid, Profile, Recovered, Transfer

# The leader must go on ordering for a while after it has lost its followers.
cluster = Cluster(replicas=3, sets=["tuning.election_timeout_ms=3000"]).found()
bank = Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text(), deadline_s=120)
assert bank.submit(1, 1, Transfer(101, 205, 1)).settled
leader = cluster.status()["replicas"][0]["leader"]
others = [i for i in range(3) if i != leader]
cluster.stop(*others)
pool = ThreadPoolExecutor()
words = "transfer --from 101 --to 205 --amount 7 --client 1 --seq 2 --timeline 0 --deadline-ms 120000".split()
command = pool.submit(cluster.cli, *words, member=1, seconds=150)
call = pool.submit(bank.submit, 1, 3, Transfer(101, 205, 8), timeline=0)
while cluster.status()["replicas"][leader]["leader"] == leader:
    time.sleep(0.1)
for i in others:
    shutil.rmtree(cluster.data(i))
cluster.start(*others)
cluster.recover()

(code, said), error = command.result(), call.exception()
print(f"command line: {said}\nPython: {error!r}\nledger: {[bank.status(1, seq) for seq in (2, 3)]}")
assert code == 5 and said.count("recovered:") and isinstance(error, Recovered)
# A program takes `Invalid` for a malformed call, which cannot have paid.
holds = "may have settled" in said and not isinstance(error, Invalid)
print("holds" if holds else "BUG: a call that may have paid is told that it recorded nothing")
sys.exit(not holds)
