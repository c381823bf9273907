# Verdict: holds (known)
# Verdict under rules 4: fails (known)
"""K78. The operator's daily key sends commands under every other number, so that each starts a range.

Hoped for: a bound, since each range stays in every replica's memory. Before rules 5 all are recorded, here five times
as many as a member may have. With --control a member sends payments under those numbers.
"""

import shutil

from known_kit import IS_CONTROL, Site, transfer, verdict

RANGES, BATCH = 5 * 4096, 512
site = Site(replicas=1).open()
site.ask("member keys add 0 --role daily --out daily.key")
site.ask("balance 101 --key daily.key")
shutil.copy("daily.key", site.key(0))
operation = (
    {"transfer": transfer(101, 201, 1)} if IS_CONTROL else {"admin": {"set_limits": {"member": "2", "suspended": True}}}
)
for first in range(0, RANGES, BATCH):
    requests = [{"seq": str(2 * nth + 1)} | operation for nth in range(first, first + BATCH)]
    reply = site.api(0, "/v1/batches", {"client": "7", "requests": requests}, member=1 if IS_CONTROL else 0)
    assert "answers" in reply, reply
    if (last := reply["answers"][-1])["verdict"] == "over_bound":
        verdict()
    assert last["verdict"] == "settled", last
verdict(f"a daily key has started {RANGES} ranges, and none was over bound")
