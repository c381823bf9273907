# Verdict: holds (found)
"""A recovery is given up, and the first timeline goes on. Later two disks of three are lost. The operator puts replica
2's kept files of history, which are of the given-up timeline, into its new directory, and then does what each message
says.

Promised (docs/guarantees.md, P7): such files stop the replica. What happens: `next_timeline` in
crates/node/src/boot/inspect.rs starts it in that timeline. `recover` then says to check the times and rename the only
sound disk, and goes on without ten confirmed payments. With --control nothing is put back.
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
site.start(0, 1, 2, program=program)
assert site.ready(0, 1, 2)
for seq in range(2, 12):
    assert site.pay(0, seq, 1000)["verdict"] == "settled"
site.stop(0, 1, 2)
site.reboot(0, 1, 2)
site.empty(1, 2)
site.data(2).mkdir()
copies = [] if IS_CONTROL else [shutil.copy(file, site.data(2)) for file in old.glob("history-*")]
site.start(0, 1, 2, program=program)


def follows_the_advice():
    said = site.cli("recover", "--dir", site.dir)[1]
    if site.running[2].poll() == 78:
        print(site.last_words(2))
        site.stop(2)
        for file in copies:
            os.unlink(file)
        site.start(2, program=program)
    elif "now at replica 0 from the others" in said:
        print(said)
        site.stop(0)
        site.data(0).rename(site.home / "renamed")
        site.start(0, program=program)
    return "--continue-from" in said


until("a proposal", follows_the_advice)
site.recover()
received = site.received(205)
verdict(received != 10_001 and f"the account has received {received}, although 10001 was confirmed")
