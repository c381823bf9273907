# Verdict: holds (found)
"""A leaked key pays a stranger, who returns the payment. The operator then runs `recover --revoked --cut`.

Promised (P171, P172, docs/runbooks.md): only a paid account returns, by no more than the payment, and a request "that
needed what is cut" is refused. What happens: the copy of the return keeps the evidence of its gateway, and settles.
The honest payee gives back money that it never got. With --control the operator gives --keep.
"""

from known_kit import IS_CONTROL, Site, new_id, transfer, until, verdict

site = Site(replicas=3, sets=["tuning.place_leader=false", "tuning.election_timeout_ms=1000"]).open()
slow, *_ = site.followers()
lost = [i for i in range(3) if i != slow]
site.stop(slow)
site.start(slow, sets=["execution.slowdown_ns=40000000"])
assert site.ready(slow)
site.ask("member keys add 1 --out leaked.key")
assert all(site.balance(i) for i in range(3))
# One follower is still executing these while it logs all that follows.
busy = [{"seq": str(seq), "transfer": transfer(901, 902, 1)} for seq in range(1, 1001)]
assert "code" not in site.api(lost[0], "/v1/batches", {"client": "77", "requests": busy}, 9)
site.ask(f"transfer --from 101 --to 201 --amount 777 --id {(payment := new_id())} --key leaked.key")
site.ask(f"return {payment} --reason AC04", 2)
site.ask("transfer --from 901 --to 902 --amount 1 --reference the-last-payment", 9)
until("the last block", lambda: site.has_logged(slow, "the-last-payment"))
site.stop(0, 1, 2)
site.empty(*lost)
site.start(0, 1, 2)
recover = f"recover --dir {site.dir} --continue-from {site.offered_height()}"
site.run(f"{recover} --revoked leaked.key {'--keep' if IS_CONTROL else '--cut'}")
verdict((lost := -site.gained(201)) and f"the payee has returned {lost} of a payment that was never made")
