# Verdict: holds (found)
"""A dead leader's log ends in two payments of one key. The others finish the first, acknowledge it, and revoke the key.

Their disks are lost, and the operator runs the command that `recover` prints.
Promised (docs/runbooks.md): --cut "never cuts a block that is known to be certified". `revocations` lists it as final.
What happens: both payments are cut. With --control there is no second payment.
"""

import re

from known_kit import IS_CONTROL, Site, transfer, until, verdict

site = Site(replicas=3, sets=["tuning.election_timeout_ms=3000", "tuning.place_leader=false"])
for i in range(3):
    site.start(i, env={"LD_PRELOAD": site.library("slow_sync"), "SLOW_SYNC": str(site.home / f"slow-{i}")})
site.bootstrap()
leader, others = site.leader(), site.followers()
assert all(site.balance(i) for i in range(3))
first = transfer(102, 201, 777, client=5, seq=1, reference="first-payment")
for i in others:
    (site.home / f"slow-{i}").touch()
site.post_in_background(leader, first)
until("the block", lambda: any(site.has_logged(i, "first-payment") for i in others), pause_s=0.005)
with site.paused(*others):
    if not IS_CONTROL:
        site.post_in_background(leader, transfer(102, 202, 5, client=5, seq=2, reference="late-payment"))
    until("the block", lambda: site.has_logged(leader, "first-payment" if IS_CONTROL else "late-payment"), pause_s=0.01)
    site.stop(leader, *others)
site.start(*others)
assert site.gained(201) == 777 and site.api(others[0], "/v1/transfers", first)["verdict"] == "settled"
site.ask("member keys revoke 1 1")
print((site.dir / "revocations").read_text())
site.stop(*others)
site.empty(*others)
site.start(0, 1, 2)
site.offered_height()
print(said := site.cli("recover", "--dir", site.dir)[1])
site.run(re.search(r"kestrel (recover --dir.*--continue-from \d+)", said)[1])
assert site.gained(202) == 0
verdict(site.gained(201) != 777 and "the printed command cut a payment that was acknowledged before the revocation")
