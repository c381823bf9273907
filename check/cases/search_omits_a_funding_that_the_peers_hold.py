# Verdict: holds (found)
"""Under 0.2.0, an issue and a later payment share a reference. The issue's block decays on one replica of three.

Promised: a read includes its token (P17), an answered request survives a damaged disk (P4), and gaps are `history
missing` (P25). The known issue needs a block that no replica holds. What happens: until that replica has fetched the
block again, it answers the search with the payment alone, as a whole answer, so no client tries another replica.
The script holds up that block's write, without which this shows in most runs but not all.
With --control nothing decays.
"""

import os
import signal
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import KESTREL
from disks_kit import CONTROL, Site, transfer, verdict, wait_for

# That setting only makes the segments small, as no archiver runs.
sets = ["storage.retention_mib=4", "storage.snapshot_interval_blocks=100"]
site = Site(os.environ["KESTREL_0_2"], init=["--bearer-only"], sets=sets).found()


def pay_until(sealed):
    while len(list(site.data(0).glob("history-*.index"))) < sealed:
        assert "answers" in site.pay_by_id(1000, member=7)


def search(i, member):
    answer = site.call(i, f"/v1/payments?reference=deal-1&token={height}", None, member)
    return answer.get("code") or len(answer["entries"])


pay_until(2)
site.run("account", "issue", 103, "--amount", 5000, "--reference", "deal-1")
pay_until(14)
[name] = [it for it in site.holders(0, "deal-1") if it.startswith("history")]
site.send(1, {"payment_id": str(uuid.uuid4()), "transfer": transfer(103, 201, 5000, "deal-1")})
height = 0
while any(it.startswith("log") for it in site.holders(0, "deal-1")):
    site.pay_up_to(height := height + 500)
site.program = KESTREL
for i in site.all:
    site.stop(i, how=signal.SIGTERM)
    site.start(i)
    assert site.ready(*site.all)
with_payment = set(site.holders(0, "deal-1")) - {name}


def keep_searching(member):
    answers, deadline = Counter(), time.time() + 4
    while time.time() < deadline:
        answers[search(0, member)] += 1
        time.sleep(0.01)
    return answers


slow = site.home / "slow"
for _ in range(5):  # The replica's own scrub may mend the block before it is ready.
    site.stop(0, how=signal.SIGTERM)
    for name in () if CONTROL else set(site.holders(0, "deal-1")) - with_payment:
        file = site.data(0) / name
        file.write_bytes(file.read_bytes().replace(b"deal-1", b"deal-0"))
    site.start(0, env={"LD_PRELOAD": site.library("hang_at_text"), "HANG_FILE": str(slow), "HANG_TEXT": "deal-1"})
    assert site.ready(0)
    slow.touch()
    with ThreadPoolExecutor(2) as pool:
        answers = sum(pool.map(keep_searching, (0, 1)), Counter())
    slow.unlink()
    if answers[1]:
        break
    wait_for(lambda: search(0, 1) == 2, "the block is back")
print("Replica 0's answers, by their number of entries:", dict(answers), "Replica 1:", search(1, 1))
verdict(answers[1] and f"{answers[1]} searches left out a settled issue that two replicas of three hold")
