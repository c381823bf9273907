# Verdict: holds (found)
"""A recovery loses a revoked key, and a sound one gets its id. At a second, the operator names the first key's file.

Promised (CHANGELOG.md): --cut "leaves out only the named keys' requests". What happens: only the id is taken from the
file, so the sound key's acknowledged payment is cut. With --control the operator leaves that key to the list.
"""

from known_kit import IS_CONTROL, Site, transfer, until, verdict

site = Site(replicas=3, sets=["tuning.place_leader=false", "tuning.election_timeout_ms=1000"]).open()
site.pay(2, 1, 1)
site.stop(2)
site.ask("member keys add 1 --out first.key")
site.ask("member keys revoke 1 2")
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
site.recover()
slow, *_ = site.followers()
lost = [i for i in range(3) if i != slow]
site.stop(slow)
site.start(slow, sets=["execution.slowdown_ns=40000000"])
assert site.ready(slow)
site.ask("member keys add 1 --out sound.key")
assert all(site.balance(i) for i in range(3))
# One follower is still executing these while it logs all that follows.
busy = [{"seq": str(seq), "transfer": transfer(901, 902, 1)} for seq in range(1, 1001)]
assert "code" not in site.api(lost[0], "/v1/batches", {"client": "77", "requests": busy}, 9)
site.ask("transfer --from 101 --to 201 --amount 777 --key sound.key")

site.ask("transfer --from 901 --to 902 --amount 1 --reference the-last-payment", 9)
until("the last block", lambda: site.has_logged(slow, "the-last-payment"))
site.stop(0, 1, 2)
site.empty(*lost)
site.start(0, 1, 2)
recover = f"recover --dir {site.dir} --continue-from {site.offered_height()}"
site.run(f"{recover} --cut" + ("" if IS_CONTROL else " --revoked first.key"))
verdict(site.gained(201) != 777 and "the cut dropped the payment of a key that was never revoked or named")
