# Verdict: holds (W3)
"""A member's machine goes back to an older copy of its logbook while a payment is in flight.

Promised (docs/sequence-numbers.md): a logbook gives a name "the same number ever after", and refuses to open if the
ledger has seen numbers that it has not. What happens: an equal payment under another name gets the same number. Both
are told "settled", and one is made.
"""

import shutil
import signal
import sys
import threading
import time
from pathlib import Path

from cluster import Cluster
from kestrel import Client, Logbook, LogbookError, Profile, Transfer

cluster = Cluster(replicas=3).found()


def connect():
    return Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text())


PAYMENT, path, copy, told = Transfer(101, 205, 1000), cluster.home / "logbook", cluster.home / "copy", []
with connect() as bank, Logbook(bank, 7, path) as logbook:
    told.append(logbook.submit("invoice-1", PAYMENT).settled)
    shutil.copy(path, copy)
    # This is the first half of `submit`. The second is played below, through a replica that is stopped.
    [request] = logbook._enter([("invoice-2", PAYMENT)])

slow = (cluster.status()["replicas"][0]["leader"] + 1) % 3
cluster.running[slow].send_signal(signal.SIGSTOP)
# A signal that has only been sent stops nothing yet. A payment that slipped through would give the old copy away.
threads = Path(f"/proc/{cluster.running[slow].pid}/task")
while any("State:\tT" not in it.read_text() for it in threads.glob("*/status")):
    time.sleep(0.01)
body = {
    "client": "7",
    "seq": str(request.seq),
    "payment_id": request.payment_id,
    "from": "101",
    "to": "205",
    "amount": "1000",
}
in_flight = threading.Thread(
    target=lambda: told.append(cluster.api(slow, "/v1/transfers", body).get("verdict") == "settled")
)
in_flight.start()
time.sleep(1)
assert in_flight.is_alive(), "the payment is not in flight"
try:
    with connect() as bank, Logbook(bank, 7, copy) as logbook:
        told.append(logbook.submit("invoice-3", PAYMENT).settled)
except LogbookError as error:
    print("refused, rightly:", error)
cluster.running[slow].send_signal(signal.SIGCONT)
in_flight.join()
made = (100_000_000 - cluster.balance((slow + 1) % 3)) // 1000
print(f"{sum(told)} payments were told 'settled', and {made} were made")
print("BUG: a payment that was told 'settled' was not made" if sum(told) > made else "holds")
sys.exit(sum(told) > made)
