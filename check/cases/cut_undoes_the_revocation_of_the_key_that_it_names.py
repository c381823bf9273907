# Verdict: holds (found)
"""A member's leaked key pays, and the member revokes it with that key, from its own machine. The log holds both.

Promised (docs/known-issues.md): such a key pays after a recovery only "unless the operator names it". What happens:
naming it with --revoked --cut cuts its revocation too. Nothing lists a named key, so `open` lets it pay again without
a word. With --control the operator does not name it, and it stays revoked.
"""

from known_kit import IS_CONTROL, Site, transfer, until, verdict

site = Site(replicas=3, sets=["tuning.place_leader=false", "tuning.election_timeout_ms=1000"]).open()
slow, *_ = site.followers()
lost = [i for i in range(3) if i != slow]
site.stop(slow)
site.start(slow, sets=["execution.slowdown_ns=40000000"])
assert site.ready(slow)
site.ask("member keys add 1 --signing --out leaked.key")
assert all(site.balance(i) for i in range(3))
# One follower is still executing these while it logs all that follows.
busy = [{"seq": str(seq), "transfer": transfer(901, 902, 1)} for seq in range(1, 1001)]
assert "code" not in site.api(lost[0], "/v1/batches", {"client": "77", "requests": busy}, 9)
site.ask("transfer --from 101 --to 201 --amount 777 --key leaked.key")
(site.home / "cluster.toml").write_text((site.dir / "cluster.toml").read_text())
site.ask("member keys revoke 1 2 --key leaked.key --profile cluster.toml")
site.ask("transfer --from 901 --to 902 --amount 1 --reference the-last-payment", 9)
until("the last block", lambda: site.has_logged(slow, "the-last-payment"))
site.stop(0, 1, 2)
site.empty(*lost)
site.start(0, 1, 2)
recover = f"recover --dir {site.dir} --continue-from {site.offered_height()}"
site.run(recover if IS_CONTROL else f"{recover} --revoked leaked.key --cut")
site.run(f"open --dir {site.dir}")
site.attempt("transfer --from 101 --to 301 --amount 555 --key leaked.key")
verdict(site.gained(301) and "the cut undid the revocation of the key that it named, and that key paid")
