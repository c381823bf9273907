# Verdict: holds (restored-memory)
"""The hypervisor's generation counter changes, under a running replica and under a stopped one, while three are down.

Promised (docs/guarantees.md): such a replica recovers as after a reboot, and needs nobody to restart it. A file stands
in for the VMClock device.
"""

import struct
import sys
import time

from cluster import Cluster

cluster = Cluster()
device = cluster.home / "vmclock"
setting = [f'vmclock="{device}"']


def set_generation(generation: int) -> None:
    with open(device, "r+b") as file:
        file.write(struct.pack("<4s20xQ72xQ", b"VCLK", 1 << 8, generation))


def waits_for_the_others() -> bool:
    """Whether replica 3 stays out until the three that are down have returned."""
    time.sleep(2)
    has_waited = not cluster.ready(3, seconds=5)
    cluster.start(4, 5, 6)
    assert cluster.ready(*range(7))
    cluster.stop(4, 5, 6)
    assert cluster.ready(0, 1, 2, 3)
    return has_waited


device.write_bytes(bytes(4096))
cluster.start(3, sets=setting)
assert cluster.exits(3) == [78] and "not a VMClock device" in cluster.last_words(3)

set_generation(1)
cluster.start(0, 1, 2, 4, 5, 6)
cluster.start(3, sets=setting)
assert cluster.cli("bootstrap", "--dir", cluster.dir)[0] == 0 and cluster.ready(*range(7))
cluster.stop(3, 4, 5, 6)
cluster.start(3, sets=setting)
assert cluster.ready(0, 1, 2, 3), "a restart in the same generation needs no more than a bare majority"

set_generation(2)
is_noticed = [waits_for_the_others()]
cluster.stop(3)
set_generation(3)
cluster.start(3, sets=setting)
is_noticed.append(waits_for_the_others())
assert cluster.pay(3, 1, 1)["verdict"] == "settled"
print("holds" if all(is_noticed) else f"BUG: noticed while running and while stopped: {is_noticed}")
sys.exit(not all(is_noticed))
