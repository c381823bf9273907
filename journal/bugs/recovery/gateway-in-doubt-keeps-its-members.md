# A gateway in doubt keeps its members waiting

**Status:** fixed.

## How it showed

Seed 84 of the family `observers` made no progress for 15 s on three requests of one real client, while the ledger settled everybody else's. The seed first failed once the index of payment ids had redrawn it. None of the three has an id.

## Cause

Replica 1 is in doubt for lack of a witness from 17.0 s on, and is cut off from replica 0. It goes on hearing the leader's blocks and votes, but its final height stays at 736. It takes five batches up to 18.6 s, and neither answers them nor turns them away.
The client stays with it, because it says that it serves.

Only an accused replica stopped serving. Each other test of fitness passed: the leader was in touch, and acknowledged the batches. And the replica did not know that it was behind, since it takes no certificate from a peer that it does not count.

No answer is wrong, and no payment is lost.

## Fix

A replica stops serving once any doubt has lasted a second. It then has no witness in touch, so nothing could become final there.

## Test

`a_gateway_that_stays_in_doubt_sends_its_members_away`.
