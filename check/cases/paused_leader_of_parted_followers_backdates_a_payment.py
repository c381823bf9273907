# Verdict: holds (found)
"""All three replicas are up, but the two followers cannot reach each other. Then the leader's machine is paused.

A payment reaches the leader as it wakes, a moment before its peers' packets do. The operator vouches, as advised.
Promised (docs/guarantees.md): no payment is dated "more than 5 s behind", and one through the leader's own gateway
waits while the others cannot replace the leader. What happens: the leader counts the voters that it hears, although
their heartbeats say that they do not hear each other. The payment is dated before the pause.
With --control one of the followers is down instead.
"""

import signal
import struct
import time

from known_kit import IS_CONTROL, Site, transfer, until, verdict

PAUSE_S = 20
site = Site(replicas=3, sets=["tuning.election_timeout_ms=2000", "tuning.place_leader=false"])
for i in range(3):
    (site.home / f"lost-{i}").write_bytes(bytes(8))
    site.start(i, env={"LD_PRELOAD": site.library("machine_pause"), "LOST": str(site.home / f"lost-{i}")})
site.bootstrap()
leader, (peer, other) = site.leader(), site.followers()
site.stop(other)
if not IS_CONTROL:
    # Each follower is given an address for the other at which nothing listens.
    for i, unreachable in (other, peer), (peer, other):
        site.stop(*{i} & site.running.keys())
        peers = [f"127.0.0.1:{site.port + 3 * (5 if it == unreachable else it)}" for it in range(3)]
        site.start(i, sets=[f"peers={peers}"])
        assert site.ready(i)
time.sleep(5)
assert site.leader() == leader
assert site.pay(leader, 1, 1)["verdict"] == "settled"

site.signal(signal.SIGSTOP, leader)
# A paused machine takes no packets.
with site.losing_packets():
    time.sleep(PAUSE_S)
    with open(site.home / f"lost-{leader}", "r+b") as file:
        file.write(struct.pack("l", PAUSE_S))
    site.signal(signal.SIGCONT, leader)
    sent, body = time.time(), transfer(101, 205, 777, client=1, seq=2, reference="after-the-pause")
    site.post_in_background(leader, body)
    while not site.has_logged(leader, body["reference"]) and time.time() < sent + 2:
        time.sleep(0.01)
    print(f"the peers' packets pass again after {time.time() - sent:.2f} s")

until("the doubt", lambda: "its clock has lost" in (site.home / f"{leader}.log").read_text())
time.sleep(3)


def vouch(i):
    settings = ["--config", site.dir / f"replica-{i}/replica.toml", "--set", f'witness_dir="{site.memory}/a{i}"']
    return site.cli("vouch", *settings)[0] == 0


until("the vouch", lambda: vouch(leader))
# If the leader has come back as rebooted, its wrong wall clock puts a follower that hears nobody else in doubt.
until("the service", lambda: vouch(peer) and site.ready(leader, peer, seconds=5))
print(answer := site.api(peer, "/v1/transfers", body))
behind_s = sent - site.date_of(peer, answer["height"])
verdict(behind_s > 5 and f"the payment is dated {behind_s:.1f} s before it was first sent")
