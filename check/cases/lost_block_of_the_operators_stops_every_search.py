# Verdict: holds (rules)
"""An old block with an issue in it decays on the only replica. A member searches for a later payment, which is intact.

Release 0.2.0 finds it, since a skip index rules the lost block out. That index lacks the references of fundings, so
this release drops it, and every search by reference is `history_missing` until the floor passes the lost block.
With --control nothing decays.
"""

import os
import signal
import time
import uuid

from cluster import KESTREL
from disks_kit import CONTROL, Site, transfer, verdict

# That setting only makes the segments small, as no archiver runs.
options = {"signed": True, "init": ["--bearer-only"], "sets": ["storage.retention_mib=4"]}
site = Site(os.environ["KESTREL_0_2"], 1, **options).found()


def pay_until(sealed):
    while len(list(site.data(0).glob("history-*.index"))) < sealed:
        assert "answers" in site.pay_by_id(1000, member=7)


def search():
    for _ in range(20):
        if "entries" in (answer := site.api(0, "/v1/payments?reference=invoice-1")):
            break
        time.sleep(0.5)
    return answer


pay_until(2)
site.run("account", "issue", 103, "--amount", 5000, "--reference", "RTGS-in-1")
pay_until(14)
site.send(1, {"payment_id": str(uuid.uuid4()), "transfer": transfer(101, 201, 1, "invoice-1")})
height = 0
while len(holders := site.holders(0, "RTGS-in-1")) > 1 or height < 2500:
    site.pay_up_to(height := height + 2500)
site.stop(0, how=signal.SIGTERM)
file = site.data(0) / holders[0]
if not CONTROL:
    file.write_bytes(file.read_bytes().replace(b"RTGS-in-1", b"RTGS-in-0"))

site.start(0)
assert site.ready(0)
print("The statement that needs that block:", site.api(0, "/v1/accounts/103/statement").get("code", "answered"))
time.sleep(2)
assert search()["entries"], "release 0.2.0 finds the payment"
site.stop(0, how=signal.SIGTERM)
site.start(0, program=KESTREL)
assert site.ready(0)
answer = search()
assert CONTROL or not answer.get("entries") or answer.get("truncated_before"), "a part passes for the whole"
verdict(not answer.get("entries") and f"a payment that 0.2.0 finds is {answer.get('code')} in 20 searches of 20")
