# A gateway in doubt keeps its members waiting

**Status:** open.

## How it showed

Seed 84 of the family `observers` made no progress for 15 s on three requests of one real client, while the ledger settled everybody else's. The seed first failed once the index of payment ids had redrawn it. None of the three has an id.

## Cause

Replica 1 is in doubt for lack of a witness from 17.0 s on, and is cut off from replica 0. It goes on hearing the leader's blocks and votes, but its final height stays at 736. It takes five batches up to 18.6 s, and neither answers them nor turns them away.
The client stays with it. The likely reason is that it still sends keep-alives as a gateway that serves, which was not confirmed.

No answer is wrong, and no payment is lost.

## Fix

None yet. A replica whose doubt lasts should stop serving, so that its members leave.

## Test

`every_seed_that_is_known_to_fail_still_does`.
