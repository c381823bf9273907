# Verdict: holds (upgrade-check)
"""A replica that is checking its history after an upgrade looks dead, and each restart begins the check again.

Promised (docs/reference.md, "Watching"): `/healthz` says that "the process works: restart it if not". The first start
of another build "can take hours or days".

What happens: the admin port is opened only after the check, so `/healthz` is refused throughout, and the check keeps
no record of how far it has come. A supervisor that does as the guide says restarts the replica for ever. Here it waits
three times as long as an ordinary start takes, and for two seconds at least.
"""

import shutil
import subprocess
import sys
import time
import urllib.request

from cluster import KESTREL, Cluster

LAB, SHAPE = KESTREL.with_name("kestrel-lab"), ["--accounts", "300000", "--members", "90"]
cluster = Cluster(replicas=1, sets=["storage.snapshot_interval_blocks=200"])
shutil.rmtree(cluster.dir)
genesis = cluster.home / "accounts.csv"
subprocess.run([LAB, "bench", *SHAPE, "--write-genesis", genesis], check=True, capture_output=True)
init = ["init", "--dir", cluster.dir, "--genesis", genesis, "--replicas", 1, "--base-port", cluster.port]
init += ["--no-total"]
assert cluster.cli(*init, "--bearer-only", "--transfers-per-second", 1_000_000)[0] == 0
cluster.found()
load = ["--cluster", cluster.dir, "--rate", "300000", "--seconds", "50"]
subprocess.run([LAB, "bench", *SHAPE, *load], check=True, capture_output=True)


def start(program, patience_s):
    """How long it took until `/healthz` answered, or None."""
    cluster.stop(0)
    began = time.time()
    cluster.start(0, program=program)
    while time.time() < began + patience_s:
        try:
            urllib.request.urlopen(f"http://127.0.0.1:{cluster.client_port(0) + 1}/healthz", timeout=1)
            return time.time() - began
        except OSError:
            time.sleep(0.05)
    return None


upgraded = shutil.copy(KESTREL, cluster.home / "upgraded")
with open(upgraded, "ab") as file:
    file.write(b"\0")  # A build is known by its file's hash.
ordinary_s = start(KESTREL, 60)
patience_s = max(2, 3 * ordinary_s)
print(f"an ordinary start takes {ordinary_s:.1f} s, and the supervisor waits for {patience_s:.1f} s")
if any(start(upgraded, patience_s) for _ in range(10)):
    assert cluster.ready(0, seconds=300)
    print("the upgraded replica came up under its supervisor")
    sys.exit(0)
print(f"left alone after that, it still needs {start(upgraded, 300):.1f} s")
print("BUG: the upgraded replica failed its health check in ten starts in a row, and made no progress in them")
sys.exit(1)
