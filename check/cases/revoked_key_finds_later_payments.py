# Verdict: holds (found)
"""A revoked key is shown a payment, with its details, that was made after the revocation.

The holder of member 2's key searches for a reference, with a `since_time_us` four seconds ahead. The gateway checks the
key, and then waits for the ledger's date. Meanwhile the operator revokes the key, and once that is acknowledged member
1 pays member 2. The search then runs up to the newest block, and the key is not looked at again. A thief needs no
warning for this, since it can always keep such calls open.

docs/guarantees.md: "A revoked key settles nothing that is ordered after its revocation, and is shown nothing from there
on."

`--control` begins the same search after the revocation.
"""

import json
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from kestrel import Client, Profile, Transfer
from kestrel.v1.operation_pb2 import Admin, RevokeKey

SECRET = b"Jane Doe, 1 Main Street"
is_control = "--control" in sys.argv
cluster = Cluster(replicas=3, signed=True).found()
profile = Profile.load(cluster.dir / "cluster.toml")
key_id = int(cluster.bearer(2).split("_")[2])


def search():
    return cluster.call(1, f"/v1/payments?reference=payroll&since_time_us={int((time.time() + 4) * 1e6)}", None, 2)


with (
    Client(profile, cluster.key(0).read_text()) as operator,
    Client(profile, cluster.key(1).read_text()) as payer,
    ThreadPoolExecutor() as pool,
):
    operator.timeline(), payer.timeline()
    early = None if is_control else pool.submit(search)
    time.sleep(1)
    revocation = operator.submit(1, 1, Admin(revoke_key=RevokeKey(member=2, key=key_id)))
    assert revocation.settled, revocation
    time.sleep(1)
    assert cluster.call(1, "/v1/member", None, 2)["code"] == "unauthenticated", "the gateway knows of the revocation"
    payment = payer.pay(uuid.uuid4(), Transfer(101, 201, 777, "payroll", SECRET))
    assert payment.settled and payment.place > revocation.place
    try:
        answer = early.result() if early else search()
    except OSError as error:
        answer = {"error": str(error)}

print(f"The key was revoked at {tuple(revocation.place)}, and the payment was made at {tuple(payment.place)}.")
print("The revoked key's search:", json.dumps(answer))
if any(int(it["height"]) > revocation.place.height for it in answer.get("entries", [])):
    shown = "with its details" if SECRET.hex() in json.dumps(answer) else "without its details"
    print(f"BUG: a revoked key was shown a payment from after its revocation, {shown}")
    sys.exit(1)
print("ok: the revoked key was shown nothing from after its revocation")
