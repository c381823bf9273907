# Verdict: holds (found)
"""A machine is restored with its memory, and meets three peers that have rebooted. The uptime of one gives it away.

Promised (docs/known-issues.md): a restore goes unnoticed only "while no peer in touch can tell".
What happens: for three seconds it drops only that peer's messages. It votes and signs for the other two, whom that peer
follows as well. So the four serve without an acknowledged payment. With --control all three can tell.

A process cannot be copied. So the stopped one is the snapshot, and a second one plays the life that the restore undoes.
"""

import shutil
import signal
import struct
import time

from known_kit import IS_CONTROL, RAW, Site, transfer, until, verdict

site = Site()
lost = site.home / "lost"
lost.write_bytes(bytes(8))
site.start_with_clocks(0, 1, 2, 4, 5, 6)
site.start(3, env={"LD_PRELOAD": site.library("machine_pause"), "LOST": str(lost)})
site.bootstrap()
assert site.pay(3, 1, 1)["verdict"] == "settled"
time.sleep(2)
if not IS_CONTROL:
    # These two will have been down for longer than they have been up.
    site.stop(4, 5)
    time.sleep(30)

site.signal(signal.SIGSTOP, 3)
time.sleep(7)  # Its links end, so nothing from after the snapshot waits in its sockets.
saved_at, snapshot = time.monotonic(), site.running.pop(3)
for i in 4, 5, 6:
    site.stop(*{i} & site.running.keys())
    site.reboot(i)
    site.clocks[i][RAW] = -int(1000 * time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
    site.start_with_clocks(i)
    assert site.ready(i)

# The one that can tell gets a shorter log, so that it is not elected.
site.signal(signal.SIGSTOP, 6)
time.sleep(1)
assert site.pay(4, 3, 1)["verdict"] == site.pay(5, 4, 1)["verdict"] == "settled"
site.signal(signal.SIGSTOP, 4, 5)
site.stop(0, 1, 2)
shutil.copytree(site.data(3), site.data(3, "b"))
# The second life has other ports, and nobody reaches the three meanwhile.
peers = [f"127.0.0.1:{site.port + 3 * (it if it < 3 else it + 4)}" for it in range(7)]
ports = [f'listen.{name}="127.0.0.1:{site.port + 21 + nth}"' for nth, name in enumerate(("peers", "clients", "admin"))]
site.start(0, 1, 2, sets=[f"peers={peers}"])
site.start(3, host="b", sets=[f"peers={peers}", *ports])
sets = [word for it in (*ports, f'witness_dir="{site.memory}/b3"', 'data_dir="data-b"') for word in ("--set", it)]
until("the second life", lambda: site.cli("vouch", "--config", site.dir / "replica-3/replica.toml", *sets)[0] == 0)
assert site.ready(0, 1, 2) and site.pay(0, 2, 777)["verdict"] == "settled"
site.stop(0, 1, 2, 3)

site.signal(signal.SIGCONT, 4, 5, 6)
time.sleep(10)
with open(lost, "r+b") as file:
    file.write(struct.pack("l", int(time.monotonic() - saved_at)))
site.running[3] = snapshot
site.signal(signal.SIGCONT, 3)

posts = []
while "restored from a snapshot" not in (site.home / "3.log").read_text():
    assert len(posts) < 300, "no peer could tell"
    posts.append(site.post_in_background(4, transfer(101, 205, 5, client=1, seq=2)))
    time.sleep(0.2)
settled = [answer for answers in posts for answer in answers if answer.get("verdict") == "settled"]
print(settled[:1])
verdict(settled and "an acknowledged payment is lost: its number settled again, for another amount")
