# Verdict: holds (A5)
"""`kestrel recover` fails a recovery that has succeeded, if it loses touch with a replica just before.

Promised (docs/guarantees.md): a process that is killed costs time, and any majority serves.

What happens: the command waits for one round of answers in which every replica is in the new timeline. One that was
told, and answers no more, keeps it waiting until its timeout. It then says that the cluster does not serve.
"""

import re
import shutil
import subprocess
import sys
import time

from cluster import KESTREL, PATIENCE_S, Cluster

ALL = range(3)
cluster = Cluster(replicas=3).found()


def ip_rule(words):
    subprocess.run(["ip", "rule", *words.split()], check=True)


def wait_for(condition):
    deadline = time.time() + PATIENCE_S
    while not (result := condition()):
        assert time.time() < deadline
        time.sleep(0.1)
    return result


assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(*ALL)
for i in 0, 1:
    shutil.rmtree(cluster.data(i))
# The replicas are kept apart until the command has lost touch with one, so that it cannot see all three serve.
ip_rule("add pref 100 lookup local")
ip_rule("del pref 0")
for i in ALL:
    ip_rule(f"add pref {10 + i} dport {cluster.client_port(i) - 1} prohibit")
cluster.start(*ALL)
height = wait_for(lambda: re.search(r"--continue-from (\d+)", cluster.cli("recover", "--dir", cluster.dir)[1]))[1]
command = [KESTREL, "recover", "--dir", cluster.dir, "--continue-from", height, "--timeout", "30"]
recover = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
wait_for(lambda: all("entered the timeline" in (cluster.home / f"{i}.log").read_text() for i in ALL))
time.sleep(2)
ip_rule(f"add pref 20 dport {cluster.client_port(2)} prohibit")
for i in ALL:
    ip_rule(f"del pref {10 + i}")
for i in 0, 1:
    assert "account" in cluster.api(i, "/v1/accounts/101", member=0)

said = recover.communicate(timeout=PATIENCE_S)[0].strip().splitlines()[-1]
if recover.returncode:
    print(f"BUG: all three were told and two serve, but the command says: {said}")
    sys.exit(1)
print("OK: the command has succeeded")
