# Verdict: holds (Y4)
"""Without a majority, a replica that is told to stop answers none of the calls that it holds.

Promised (docs/runbooks.md, A rolling restart): on SIGTERM a replica "answers what it holds, and exits. It gives that
three seconds at most."

What happens: it waits out the three seconds, lingers a little more, and then drops the connections. It could have told
the callers `draining`, which they may retry.
"""

import http.client
import json
import select
import signal
import ssl
import sys
import time

from cluster import Cluster

cluster = Cluster(replicas=3).found()
context = ssl.create_default_context(cafile=cluster.dir / "authority/ca.pem")
context.verify_flags = 0
connection = http.client.HTTPSConnection("127.0.0.1", cluster.client_port(0), context=context, timeout=60)


def send(seq):
    body = json.dumps({"client": "1", "seq": str(seq), "from": "101", "to": "205", "amount": "1"})
    connection.request("POST", "/v1/transfers", body, {"Authorization": "Bearer " + cluster.key(1).read_text().strip()})


# A replica that has noticed the loss of its majority turns a call away at once, and so holds nothing.
for seq in range(1, 11):
    send(seq)
    connection.getresponse().read()
    for i in 1, 2:
        cluster.running[i].send_signal(signal.SIGSTOP)
    send(100 + seq)
    time.sleep(1)
    if not select.select([connection.sock], [], [], 0)[0]:
        break
    connection.getresponse().read()
    for i in 1, 2:
        cluster.running[i].send_signal(signal.SIGCONT)
    assert cluster.ready(0, 1, 2)
else:
    raise AssertionError("the replica never held a call")

began = time.monotonic()
cluster.stop(0, how=signal.SIGTERM)
took = time.monotonic() - began
try:
    print(f"OK: it exited after {took:.2f} s, and said {json.load(connection.getresponse())['code']}")
except (OSError, http.client.HTTPException) as error:
    print(f"BUG: it exited after {took:.2f} s, and the call that it held got no answer: {error!r}")
    sys.exit(1)
