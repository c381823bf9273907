# Verdict: holds (H13)
"""With three replicas down, nothing settles once a replica behind a narrow path-MTU black hole is restarted.

What happens: frames of 600 bytes pass, and links work with segments of 536. But a dial uses that size only while
another lane to the peer is up. After a restart none is, so every handshake is tried with 1,200 bytes, and stalls.

The network is that of four_settle_behind_a_black_hole.py. This needs the network namespace that `run` gives it.
"""

import atexit
import json
import re
import ssl
import subprocess
import sys
import time
import urllib.request

from cluster import KESTREL, Cluster

STALL_MAX_S = 15


def sh(*commands, inside=()):
    subprocess.run([*inside, "sh", "-ec", "\n".join(commands)], check=True)


def address(i):
    return f"10.9.0.{i + 1}"


def make_site(i):
    """Returns the words that run a command there. Its port on the bridge is `site{i}`."""
    host = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE)
    atexit.register(host.kill)
    host.stdout.readline()
    inside = ["nsenter", f"--net=/proc/{host.pid}/ns/net"]
    sh(f"ip link add site{i} type veth peer name eth0 netns {host.pid}", f"ip link set site{i} master hub up")
    own = ["ip link set lo up", "ip link set eth0 gso_max_segs 1 up", f"ip addr add {address(i)}/24 dev eth0"]
    sh(*own, inside=inside)
    return inside


def settles(i, client, seconds):
    """Whether a batch of 200 does. The member's own packets are small, so only the replicas' links are tried."""
    requests = [{"seq": str(seq), "transfer": {"from": "101", "to": "205", "amount": "1"}} for seq in range(200)]
    headers = {"Authorization": "Bearer " + cluster.key(1).read_text().strip(), "Content-Type": "application/json"}
    url = f"https://{address(i)}:{cluster.client_port(i)}/v1/batches"
    request = urllib.request.Request(url, json.dumps({"client": str(client), "requests": requests}).encode(), headers)
    context = ssl.create_default_context(cafile=cluster.dir / "authority/ca.pem")
    context.verify_flags = 0
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    deadline = time.monotonic() + seconds
    while (left := deadline - time.monotonic()) > 0:
        try:
            if opener.open(request, timeout=left).read().count(b'"settled"') == len(requests):
                return True
        except OSError:
            time.sleep(0.2)
    return False


def find_leader():
    command = [*sites[0], KESTREL, "status", "--json", "--config", cluster.dir / "replica-0/replica.toml"]
    for _ in range(300):
        said = subprocess.run(command, capture_output=True, text=True, timeout=60).stdout
        if found := re.search(r"[Rr]eplica (\d) leads", said):
            return int(found[1])
        time.sleep(0.2)
    raise AssertionError(said)


sh("ip link set lo up", "ip link add hub type bridge", "ip addr add 10.9.0.100/24 dev hub", "ip link set hub up")
sh("ip link set hub mtu 576")
sites = [make_site(i) for i in range(7)]
cluster = Cluster(init=["--hosts", ",".join(map(address, range(7)))])
for i, inside in enumerate(sites):
    program = cluster.home / f"run-{i}"
    program.write_text(f'#!/bin/sh\nexec {" ".join(inside)} {KESTREL} "$@"\n')
    program.chmod(0o755)
    cluster.start(i, program=program)
assert cluster.cli("bootstrap", "--dir", cluster.dir)[0] == 0
leader = find_leader()
follower, *others = (i for i in range(7) if i != leader)
cluster.stop(*others[:3])
assert settles(follower, 1, 60), "nothing settles even without the fault"

# A token bucket drops whatever is larger than its burst.
bucket = "root tbf rate 100mbit burst 600 limit 1000000"
sh(f"tc qdisc add dev site{follower} {bucket}")
sh(f"tc qdisc add dev eth0 {bucket}", inside=sites[follower])
assert settles(leader, 2, 60), "nothing settles even before the restart"

cluster.stop(follower)
cluster.start(follower, program=cluster.home / f"run-{follower}")
began = time.monotonic()
if not settles(leader, 3, STALL_MAX_S):
    print(f"BUG: a batch did not settle within {STALL_MAX_S} s of the restart")
    sys.exit(1)
print(f"OK: it settled after {time.monotonic() - began:.1f} s")
