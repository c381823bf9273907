# Verdict: fails (known)
"""K19. A leader that has lost its followers orders a payment, and dies. The others refuse the member's second attempt.

Their disks are lost, and the operator recovers. Nobody sends the payment again.
Promised (docs/payment-ids.md): a refusal is final, so the member may replace the payment.
What happens: the dead leader's log is the best, and its attempt settles. With --control there was no first attempt.
"""

import json

from known_kit import IS_CONTROL, Site, transfer, until, verdict

site = Site(replicas=3, sets=["tuning.election_timeout_ms=3000", "tuning.place_leader=false"]).open()
leader, others = site.leader(), site.followers()
assert site.pay(leader, 1, 1)["verdict"] == "settled"
payment = transfer(102, 201, 777, client=5, seq=1, reference="late-payment")
with site.paused(*others):
    if not IS_CONTROL:
        site.post_in_background(leader, payment)
        until("the block", lambda: site.has_logged(leader, "late-payment"), pause_s=0.01)
    site.stop(leader, *others)
site.start(*others)
site.ask("account freeze 102")
assert site.gained(201) == 0 and site.api(others[0], "/v1/transfers", payment)["verdict"] != "settled"
site.stop(*others)
site.empty(*others)
site.start(0, 1, 2)
site.offered_height()
proposal = site.run(f"recover --dir {site.dir} --json", exits=1)
executed = json.JSONDecoder().raw_decode(proposal)[0]["uncertified"]["executed"]
assert ("late-payment" in str(executed)) != IS_CONTROL, "`recover` lists each uncertified request that it executes"
site.recover()
verdict(site.gained(201) != 0 and "the recovery settled a payment whose refusal had been acknowledged")
