# After a long pause, a follower refused an honest leader's times

**Status:** fixed.

## How it showed

In seed 108 of the family `observers`, two of three processes are paused for 90 s. One of them then ignores the new leader for two seconds, as if that were stolen.

## Cause

Both had led, in terms 4 and 5. On waking, each cut a block that counted the 90 s: 43 in term 4, and 64 in term 5. The first then got block 64, whose parent its log did not reach.
An append beyond a gap is judged as if it followed the log's end, so the pause seemed to have been counted twice. Only a block at the parent's own height was known to be replaceable.

## Fix

If the log ends in an earlier term than the append's parent, the append may also be judged from the final block. Raft rejects it in any case. Should it fit later, the whole run is judged before any vote.

## Test

`a_block_beyond_a_gap_is_not_judged_by_those_of_an_earlier_term`.
