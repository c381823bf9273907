# One replica's losses were noticed late

**Status:** partly fixed. The delay in noticing is gone. Whether it explains the members' waits was not shown on real processes.

## How it showed

[A benchmark](../../measurements/speed-beside-0-4.md) in which a follower lost 5% of its packets gave longest waits of 380, 649 and 879 ms. One run on another machine had given 334, before [parity was confined](../../decisions/thin-links.md) to the paths that lose packets.

## Cause

This is by calculation. Until a loss is seen, only heartbeats go as datagrams, and six paths lose one of those in 100 ms on average. The first loss on any path used to put parity on all.
Since that change, the busy path to the leader needed a loss of its own, or losses on two others, which takes 200 ms on average. All that TCP is given meanwhile must pass a window that the loss has shrunk, and later datagrams wait behind it.

## Fix

The first loss after a calm of 5 s counts for all paths for 250 ms. A busy path then carries enough datagrams to show its own losses within a round trip.
So one lost packet on a calm network can cost every replica the CPU time of datagrams for a moment, as it did for far longer in 0.4.0.

## What failed

- **Alternated runs on real processes gave no verdict.** The machine had twice as many busy threads as cores. At 9,000 operations a second the longest waits were 815 to 5,528 ms with parity confined, and 632 to 14,406 with parity everywhere. Both lacked this fix.
- **A trial at each peer's first loss, with no calm before it,** also acts as a cluster starts, and so redrew every scenario that loses packets. `outages_of_one_path_cost_a_detour` then had a p99 of 56 ms above the floor on seed 4 of the oceans' network, where 25 are allowed and eight other seeds had 17 to 20.
  We did not trace that, and it may be a rare event that the present draws miss.

## Test

`the_first_loss_on_one_path_of_a_replica_puts_its_busy_one_on_trial`.
