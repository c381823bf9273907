# Verdict: holds (found)
"""A recovery is given up because the lost disks turn up, and the first timeline goes on. The third replica gets a new
directory, into which the operator copies its old files of history.

Promised (docs/guarantees.md, P7): "Blocks of another cluster or timeline that are copied into its directory stop it",
and (docs/runbooks.md) it "exits with 78, names it, and leaves it as it is". What happens: `next_timeline` in
crates/node/src/boot/inspect.rs moves the replica into the given-up timeline, and records that. It runs and never
serves, even once the files are taken out again. With --control nothing is copied.
"""

import os
import shutil
import sys

from cluster import KESTREL
from known_kit import IS_CONTROL, Site, transfer, until, verdict

program = os.environ["KESTREL_0_2"] if "--previous" in sys.argv else KESTREL
site = Site(replicas=3)
site.start(0, 1, 2, program=program)
site.bootstrap()
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(0, 1, 2)
for i in 0, 1:
    site.data(i).rename(site.home / f"lost-{i}")
site.start(0, 1, 2, program=program)
site.recover()
assert (
    site.api(2, "/v1/transfers", transfer(101, 205, 500, client=1, seq=2, reference="given-up"))["verdict"] == "settled"
)
until("the history", lambda: any(b"given-up" in it.read_bytes() for it in site.data(2).glob("history-*")))
site.stop(0, 1, 2)
site.reboot(0, 1, 2)
site.empty(0, 1)
for i in 0, 1:
    (site.home / f"lost-{i}").rename(site.data(i))
old = site.data(2).rename(site.home / "given-up")
site.data(2).mkdir()
for file in () if IS_CONTROL else old.glob("history-*"):
    shutil.copy(file, site.data(2))
site.start(0, 1, 2, program=program)
is_taken = not site.ready(2, seconds=60 if IS_CONTROL else 10) and site.exits(2) != [78]
print(site.last_words(2), site.cli("status", "--dir", site.dir)[1])
site.stop(2)
for file in () if IS_CONTROL else site.data(2).glob("history-*"):
    file.unlink()
site.start(2, program=program)
serves = site.ready(0, 1, 2, seconds=15 if is_taken else 60)
print(site.last_words(2), site.cli("status", "--dir", site.dir)[1])
verdict(
    is_taken and "it runs on another timeline's files", not serves and "the cluster does not serve once they are out"
)
