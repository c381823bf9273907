# Verdict: holds (Q10)
"""A suspended member sends valid batches. Each is refused at once, and so costs it nothing of its rate.

Promised (docs/guarantees.md): a caller that floods a replica "uses up its own budget".
What happens: each one's key is first checked on the execution thread, whose time for that is charged to no budget.

It counts how often that thread is run, which does not depend on the machine's speed.
"""

import http.client
import json
import ssl
import sys
import time
from pathlib import Path

from cluster import Cluster

CALLS = 4000

cluster = Cluster(1).found()
assert cluster.cli("member", "suspend", 1, "--deadline-ms", 50000)[0] == 0
tasks = Path(f"/proc/{cluster.running[0].pid}/task").iterdir()
threads = [task for task in tasks if (task / "comm").read_text() == "execution\n"]
assert threads


def switches():
    lines = (line for thread in threads for line in (thread / "status").read_text().splitlines())
    return sum(int(line.split()[1]) for line in lines if "ctxt_switches" in line)


context = ssl.create_default_context(cafile=cluster.dir / "authority/ca.pem")
context.verify_flags = 0
connection = http.client.HTTPSConnection("127.0.0.1", cluster.client_port(0), context=context, timeout=120)
headers = {"Authorization": "Bearer " + cluster.key(1).read_text().strip(), "Content-Type": "application/json"}
payment = json.dumps({"client": "1", "seq": "1", "from": "101", "to": "205", "amount": "1"}).encode()
before, began, codes = switches(), time.monotonic(), set()
for _ in range(CALLS):
    connection.request("POST", "/v1/transfers", payment, headers)
    codes.add(json.load(connection.getresponse())["code"])
assert "suspended" in codes, codes
runs = switches() - before
print(f"{CALLS} batches were refused in {time.monotonic() - began:.1f} s, and the execution thread ran {runs} times")
is_used = runs > CALLS // 2
print("BUG: refused batches use the execution thread" if is_used else "holds")
sys.exit(is_used)
