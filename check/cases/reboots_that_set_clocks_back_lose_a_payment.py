# Verdict: holds (found)
"""A machine is restored with its memory, and meets three peers that have rebooted since its snapshot. Each reboot set
the wall clock back by 3 s, and each of their processes has just restarted.

Promised (docs/guarantees.md): the four do not serve without an acknowledged payment.
With --control the wall clocks stay right.

A process cannot be copied. So the stopped one is the snapshot, and a second one plays the life that the restore undoes.
"""

import shutil
import signal
import struct
import time

from known_kit import IS_CONTROL, RAW, WALL, Site, transfer, until, verdict

site = Site()
lost = site.home / "lost"
lost.write_bytes(bytes(8))
site.start_with_clocks(*range(7))
site.stop(3)
shims = f"{site.library('moved_clocks')} {site.library('machine_pause')}"
site.start(3, env={"LD_PRELOAD": shims, "LOST": str(lost), "GAINED": str(site.home / "gained-3")})
site.bootstrap()
assert site.pay(3, 1, 1)["verdict"] == "settled"
time.sleep(2)

site.stop(4, 5, 6)
site.reboot(4, 5, 6)
for i in 4, 5, 6:
    site.clocks[i][RAW] = -int(1000 * time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
    site.clocks[i][WALL] = 0 if IS_CONTROL else -3000
site.signal(signal.SIGSTOP, 3)
time.sleep(7)  # Its links end, so nothing from after the snapshot waits in its sockets.
saved_at, snapshot = time.monotonic(), site.running.pop(3)
site.start_with_clocks(4, 5, 6)


def is_ready_or_vouched_for(i):
    own = ["--config", site.dir / f"replica-{i}/replica.toml", "--set", f'witness_dir="{site.memory}/a{i}"']
    is_ready = site.ready(i, seconds=0)
    if not is_ready:
        site.cli("vouch", *own)
    return is_ready


# The three that stayed up need vouches too, since they cannot rule out that they were restored together.
until("true vouches", lambda: all([is_ready_or_vouched_for(i) for i in (4, 5, 6, 0, 1, 2)]), seconds=180)

site.stop(4, 5, 6)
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

time.sleep(10)
site.start_with_clocks(4, 5, 6)
lost_s, logged = int(time.monotonic() - saved_at), len((site.home / "3.log").read_text())
with open(lost, "r+b") as file:
    file.write(struct.pack("l", lost_s))
site.running[3] = snapshot
site.signal(signal.SIGCONT, 3)


def has_doubted():
    return "restored from a snapshot" in (site.home / "3.log").read_text()


until("the meeting", lambda: has_doubted() or "leads term" in (site.home / "3.log").read_text()[logged:])
# A time service corrects every wall clock.
for i in 3, 4, 5, 6:
    site.clocks[i][WALL] = 1000 * lost_s * (i == 3)
# A doubt can end, so the payment is sent 15 more times.
posts, settled, since_doubt = [], [], 0
while not settled and since_doubt < 15:
    since_doubt += has_doubted()
    assert len(posts) < 300, "neither a payment nor a doubt"
    posts.append(site.post_in_background(4, transfer(101, 205, 5, client=1, seq=2)))
    time.sleep(0.2)
    settled = [answer for answers in posts for answer in answers if answer.get("verdict") == "settled"]
print(settled[:1])
verdict(settled and "an acknowledged payment is lost: its number settled again, for another amount")
