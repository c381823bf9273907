# Verdict: holds (found)
"""Five replicas are up, and four of them reach only the fifth. That one moves to another host, with its disk.

Promised: a majority of trusted replicas that all reach one of them settles (P36). Not even a vouch for the moved
one helps: each of the others takes its uptime for an accusation, and drops its messages until a witness comes.
None can, and none restarts either, so the ledger stalls. With --control the fifth only reboots.
"""

import struct
import time

from cluster import KESTREL
from known_kit import IS_CONTROL, verdict
from stress_kit import Sites, host, sh

site = Sites(replicas=5).found()


def settles():
    line = "transfer --from 101 --to 205 --amount 1 --deadline-ms 30000"
    print(answer := site.cli(*line.split(), member=1))
    return answer[0] == 0


time.sleep(2)
for i in range(1, 5):
    for j in set(range(1, 5)) - {i}:
        sh(f"{site.inside[i]} ip route add blackhole {host(site, j)}")
time.sleep(3)
assert settles()
site.stop(0)
site.reboot(0)
gained, uptime_s = site.home / "gained", 0 if IS_CONTROL else 3600
gained.write_bytes(struct.pack("ll", int(1000 * (uptime_s - time.clock_gettime(time.CLOCK_MONOTONIC_RAW))), 0))
machine = f"env LD_PRELOAD={site.library('moved_clocks')} GAINED={gained}"
(site.home / "run-0").write_text(f'#!/bin/sh\nexec {site.inside[0]} {machine} {KESTREL} "$@"\n')
site.start(0)
time.sleep(5)
settings = ["--set", f'witness_dir="{site.memory}/a0"', "--set", f'listen.admin="{host(site, 0)}:{site.port + 2}"']
print(site.cli("vouch", "--config", site.dir / "replica-0/replica.toml", *settings))
has_settled = settles()
verdict(not has_settled and "all five are up and no clock has lost time, but the ledger stalls")
