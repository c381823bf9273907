# Verdict: holds (found)
"""A deposed leader's log ends in a payment of member 1 and one of member 3. Both members have revoked those keys.

`recover --revoked 3:1 --cut` is interrupted, and run again with `--revoked 1:1` too, which had been forgotten.
Promised (by that command's own words): "--cut leaves them out".
What happens: the second run keeps the first one's place of the cut, and settles member 1's payment.
With --control the first run names both keys.
"""

from known_kit import IS_CONTROL, Site, transfer, until, verdict

site = Site(replicas=3, sets=["tuning.election_timeout_ms=3000", "tuning.place_leader=false"]).open()
leader, others = site.leader(), site.followers()
assert site.pay(leader, 1, 1)["verdict"] == "settled"
with site.paused(*others):
    for member in 1, 3:
        body = transfer(f"{member}02", f"20{member}", 777, client=5, seq=1, reference=f"payment-of-{member}")
        site.post_in_background(leader, body, member)
        until("the block", lambda body=body: site.has_logged(leader, body["reference"]), pause_s=0.01)
    site.stop(leader, *others)
site.start(*others)
for member in 1, 3:
    site.ask(f"member keys revoke {member} 1")
(site.dir / "revocations").unlink(missing_ok=True)  # They were revoked from another machine.
assert site.gained(201) == site.gained(203) == 0
site.stop(*others)
site.empty(*others)
site.lose_lists_of_revocations()
site.start(0, 1, 2)

both = "--revoked 1:1 --revoked 3:1"
recover = f"recover --dir {site.dir} --continue-from {site.offered_height()} --cut"
log = site.home / f"{leader}.log"
before = len(log.read_text())
first = site.spawn(f"{recover} {both if IS_CONTROL else '--revoked 3:1'}")
until("the cut", lambda: "timeline" in log.read_text()[before:], pause_s=0.001)
first.kill()
site.finish(first)

print(said := site.cli(*f"recover --dir {site.dir} {both}".split())[1])
assert IS_CONTROL or "777 from 102 to 201" in said
site.run(f"{recover} {both}")
assert site.gained(203) == 0
verdict(site.gained(201) != 0 and "`recover --cut` settled the payment of a key that --revoked named")
