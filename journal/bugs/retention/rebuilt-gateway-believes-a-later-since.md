# K5: A gateway that was copying its history paid a retained id again

**Status:** fixed.

## How it showed

A review of the stated limits doubted this one, and a case showed it. A bank repeated an id under a newer height as its `since`, at a replica with a new disk. The other replicas held the first attempt, and the id was paid again.

## Cause

The search passed over any gap at or below the `since`. It did so too for a block that failed its checksum during that very search.

## Fix

A gap is passed over only once every other voter has said that it lacks those blocks, within one round of asking. A peer that refuses a block now names its whole gap, in a message that release 0.4.0 ignores. The index and the search both use the set of lost heights, as it is at that moment.

Three simpler forms were wrong. Never passing over a gap lets one lost block stall every id. The backfill's own exhaustion counts timeouts, and omits peers that are down. The old refusals name only a peer's next certificate, and it may hold blocks above that.

## Test

`rebuilt_gateway_pays_a_retained_id_again_under_a_later_since.py`, and `a_since_passes_over_a_gap_only_once_every_other_voter_has_said_that_it_lacks_it`. In the simulator, `two_hundred_seeds_whose_payers_renew_their_since_pay_no_id_twice` demands the mark `PaymentIdInAGap` again.

## Cost

Once the ledger's table has forgotten an id, a gateway that is copying its history turns away new ids with any `since`, as it did those with a time. If a block is lost everywhere, a gateway that starts must hear every voter before it takes a token above that block, so ids stall while one is down or runs release 0.4.0.
