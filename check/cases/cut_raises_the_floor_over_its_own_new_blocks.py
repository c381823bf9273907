# Verdict: holds (found)
"""The best log ends in a leaked key's payment, another member's payment that it funds, and a `floor raise --kept-in`.

Promised (docs/backup.md, B15): that command deletes only blocks that the backup holds. Step 7 of the recovery has each
member look up what it was answered above the kept height.
What happens: `recover --cut` replaces those blocks by new ones, in which the second payment is refused, and then
executes the copy of `set_floor` over them. No backup has the new blocks, and none ever can. The member was told
"settled", the backup says so too, the money has not moved, and the lookup is `too old` for good.
Cause: `Block::copy_without` (types/src/cut.rs) keeps a `SetFloor` whose `parent` is a block that it has cut, and
`Rules::raise_floor` ignores that hash. With --control the floor is not raised.
"""

from known_kit import IS_CONTROL, OPENING, Site, transfer, until, verdict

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
site.ask("transfer --from 101 --to 301 --amount 777 --key leaked.key")
site.ask(payment := f"transfer --from 301 --to 401 --amount {OPENING + 777} --client 1 --seq 1", 3)
*_, height = (site.next_height() for _ in range(3))
site.run("backup --out backup")
if not IS_CONTROL:
    site.ask(f"floor raise --to {height} --kept-in backup")
site.ask("transfer --from 901 --to 902 --amount 1 --reference the-last-payment", 9)
until("the last block", lambda: site.has_logged(slow, "the-last-payment"))
site.stop(0, 1, 2)
site.empty(*lost)
site.start(0, 1, 2)
site.recover("--revoked", "leaked.key", "--cut")
assert site.gained(401) == 0
_, said = site.attempt(payment, 3)
verdict("too old" in said and "a payment that the cut has refused lies below the floor, in a block that nothing holds")
