# Verdict: holds (found)
"""As refused_acceptance_pays_after_a_failover.py, on a ledger whose floor has risen. Each acceptance is sent once.

VERDICT_TOO_OLD is final, and says that any outcome is past retention (operation.proto, P25). A gateway that has sent a
batch to two leaders withholds `unknown_offer`, but not the `too_old` that takes its place once any history is gone. So
the payee is told `too_old` for the first copy, and the second copy of the same call accepts the offer and is paid.

Syncs are held back for a moment, and then made slow, only to widen the two windows. With --control the leader is not
killed.
"""

import json
import sys
import threading
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster

ALL = range(7)
cluster = Cluster(sets=["tuning.place_leader=false"])
gate = cluster.home / "syncs-wait"
slow_disk = {"LD_PRELOAD": cluster.library("slow_sync"), "SLOW_SYNC": str(gate)}
cluster.start(*ALL, env=slow_disk)
assert cluster.cli("bootstrap", "--dir", cluster.dir)[0] == 0 and cluster.ready(*ALL)
cluster.raise_floor(cluster.pay(0, 1, 1)["height"])
time.sleep(1)


def leader():
    for _ in range(300):
        for i in ALL:
            page = urllib.request.urlopen(f"http://127.0.0.1:{cluster.client_port(i) + 1}/metrics").read().decode()
            if "\nkestrel_leader 1" in page:
                return i
        time.sleep(0.1)
    raise TimeoutError("nobody leads")


def send_once(gateway, member, requests):
    return cluster.call(gateway, "/v1/batches", {"client": "0", "requests": requests}, member).get("answers", [])


def offer(id):
    return {
        "payment_id": id,
        "offer": {"transfer": {"from": "101", "to": "201", "amount": "100"}, "lifetime_ms": 600_000},
    }


def sync_slowly(is_over):
    while not is_over.is_set():
        gate.touch(), time.sleep(0.03), gate.unlink(), time.sleep(0.002)


def one_round():
    """The ids whose only acceptance was too old, each with that answer."""
    old = leader()
    gateways = [i for i in ALL if i != old]
    ids = {(a, b): str(uuid.uuid4()) for a in gateways for b in gateways}
    is_over = threading.Event()
    with ThreadPoolExecutor(16) as pool:
        gate.touch()

        def accept(a):
            return [{"accept": {"payer": "1", "payment_id": ids[a, b]}} for b in gateways]

        accepts = {a: pool.submit(send_once, a, 2, accept(a)) for a in gateways}
        time.sleep(0.4)
        if "--control" not in sys.argv:
            cluster.stop(old)
        offers = [pool.submit(send_once, b, 1, [offer(ids[a, b]) for a in gateways]) for b in gateways]
        time.sleep(0.4)
        pool.submit(sync_slowly, is_over)
        try:
            told = {ids[a, b]: it for a in gateways for b, it in zip(gateways, accepts[a].result(), strict=False)}
            [it.result() for it in offers]
        finally:
            is_over.set()
    if old not in cluster.running:
        cluster.start(old, env=slow_disk)
    assert cluster.ready(*ALL)
    time.sleep(1)
    return {id: answer for id, answer in told.items() if answer["verdict"] == "too_old"}


too_old, paid = 0, []
for _ in range(12):
    for id, answer in one_round().items():
        too_old += 1
        found = cluster.api(0, f"/v1/payments?payment_id={id}", member=2)
        assert "height" in found, found
        paid += [(answer, it) for it in found.get("events", []) if it["event"]["kind"] == "accepted"]
    print(f"{too_old} acceptances were too old, and {len(paid)} of those were paid.")
    if paid:
        print("The only acceptance was told", json.dumps(paid[0][0]), "\nand the feed has", json.dumps(paid[0][1]))
        sys.exit(print(f"BUG: {len(paid)} acceptances that were sent once and were too old have been paid") or 1)
print("holds")
