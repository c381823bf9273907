# Verdict: holds (found)
"""A leader logs an order to issue money, and dies. The others revoke one of its two approvers, and lose their disks.

Promised: `recover --revoked` lists the uncertified requests of a revoked key, and goes on only if the operator chooses.
What happens: for an approver's key it says that there is nothing to cut, and `--cut` executes the order.
With --control the key that is revoked and named is the one that sent the order.
"""

import json
from pathlib import Path

from google.protobuf.json_format import ParseDict
from guards_kit import Line, pb
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3, signed=True, sets=["tuning.election_timeout_ms=3000", "tuning.place_leader=false"]).open()
leaked = site.keys / "daily.key" if IS_CONTROL else site.dir / "approvers/approver-1.key"
issue = site.approved("account issue 201 --amount 777 --reference the-funding")
revocation = site.approved(f"member keys revoke 0 {leaked.read_text().split('_')[2]}")
order = json.loads(Path(issue).read_text())
leader, others = site.leader(), site.followers()
line = Line(site, leader, site.keys / "daily.key")
requests = ParseDict({"requests": order["requests"]}, pb.SubmitBatchRequest()).requests
batch = pb.SubmitBatchRequest(**line.fields(requests, int(order["client"])))
batch.approval.expires_s = int(order["approval"]["expires_s"])
for it in order["approval"]["signatures"]:
    batch.approval.signatures.add(key=int(it["key"]), ed25519=bytes.fromhex(it["ed25519"]))
assert site.api(leader, "/v1/accounts/201", member=0)["account"]

with site.paused(*others):
    submit = line.channel.unary_unary("/kestrel.v1.Ledger/SubmitBatch")
    call = submit.future(batch.SerializeToString(), 60, line.metadata)
    until("the block", lambda: site.has_logged(leader, "the-funding"), pause_s=0.01)
    site.stop(leader, *others)
site.start(*others)
site.ask(f"order submit {revocation}")
assert site.gained(201) == 0
site.stop(*others)
site.empty(*others)
site.start(0, 1, 2)

site.run(f"recover --dir {site.dir} --propose recover.json")
for approver in 2, 3:
    site.run(f"order approve recover.json --key {site.dir}/approvers/approver-{approver}.key")
recover = f"recover --dir {site.dir} --order recover.json --revoked {leaked}"
said = until("a proposal", lambda: "--continue-from" in (said := site.cli(*recover.split())[1]) and said)
print(said)
site.run(f"{recover} --continue-from {said.partition('--continue-from ')[2].split()[0].strip('`.')} --cut")
verdict(site.gained(201) != 0 and "`recover --cut` issued money by the order of the approver that `--revoked` named")
