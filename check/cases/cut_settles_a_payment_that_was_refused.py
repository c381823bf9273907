# Verdict: holds (found)
"""A leaked key empties an account, so the owner's next payment is refused. One follower logs both, and dies.

The key is revoked, the other disks are lost, and the operator runs `recover --revoked --cut`.
Promised: a refusal is final, so a member may replace the payment.
What happens: the cut copies the refused payment without the theft before it, and it settles.
With --control the operator gives --keep.
"""

import shutil

from desk import OPENING
from known_kit import IS_CONTROL, Site, transfer, until, verdict

site = Site(replicas=5, sets=["tuning.election_timeout_ms=5000", "tuning.place_leader=false"]).open()
site.ask("member keys add 1 --out leaked.key")
THIEF = 99
shutil.copy("leaked.key", site.key(THIEF))
leader, (survivor, *others) = site.leader(), site.followers()
assert site.pay(survivor, 1, 1)["verdict"] == "settled"
answers = {}
with site.paused(*others):
    for who, payee, amount in (THIEF, 201, OPENING), (1, 301, 777):
        body = transfer(102, payee, amount, client=who + 4, seq=1, reference=f"payment-of-{who}")
        answers[who] = site.post_in_background(leader, body, who)
        until("the block", lambda body=body: site.has_logged(survivor, body["reference"]), pause_s=0.01)
    site.stop(survivor)
print("the owner was told", told := until("the answer", lambda: answers[1])[0])
assert told["verdict"] != "settled"
site.ask(f"member keys revoke 1 {site.key(THIEF).read_text().split('_')[2]}")
site.stop(leader, *others)
site.empty(leader, *others)
site.start(*range(5))
choice = "--keep" if IS_CONTROL else "--cut"
site.run(f"recover --dir {site.dir} --continue-from {site.offered_height()} --revoked leaked.key {choice}")
verdict(site.gained(301) != 0 and "the cut settled a payment whose refusal had been acknowledged")
