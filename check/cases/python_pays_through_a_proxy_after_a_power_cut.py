# Verdict: holds (E6)
"""Through an HTTP proxy, the Python client gets no answer for 20 s from a replica that is back after a power cut.

What happens: as in python_dial_through_a_proxy_outlives_a_power_cut.py, which any second dial would satisfy. Here the
proxy passes nothing on for the first three dials, and a real replica answers all later ones.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, Proxy
from kestrel import Client, Profile, Transfer

cluster = Cluster(replicas=1).found()
proxy = Proxy(delay_s=lambda nth: 600 if nth < 3 else 0)
profile = Profile.load(cluster.dir / "cluster.toml")
with ThreadPoolExecutor() as threads, Client(profile, cluster.key(1).read_text(), deadline_s=120) as bank:
    payment = threads.submit(bank.submit, 1, 1, Transfer(101, 205, 5))
    # The third dial is given 20 s.
    back = [proxy.dials.get(timeout=60) for _ in range(3)][-1]
    assert payment.result().settled
    waited = time.monotonic() - back
print(f"{'BUG' if waited > 15 else 'OK'}: the payment settled {waited:.1f} s after the machine was back")
sys.exit(waited > 15)
