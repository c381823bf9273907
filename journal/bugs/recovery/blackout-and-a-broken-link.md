# After a blackout, one broken link stalled all seven

**Status:** fixed.

## How it showed

An independent test of the fixes cut the link between the last leader and the only follower that held its last block, and rebooted all seven. Release 0.2.0 serves then.

## Cause

[The leader doubts its own last block](restored-leader-keeps-rivals.md), and answers no roll call until its own has ended, which needs all six links.

## Fix

The leader already asks each caller for the blocks that would confirm its own. A caller that lacks them, and whose roll call has waited for 2 s, now fetches them from the best peer that the leader does not reach, and passes them on.
The leader compares the bytes as if that peer had sent them, so a rival still proves a restore. The caller's log does not change. No message has changed either, but a caller of 0.2.0 passes nothing on.

## Test

`check/cases/blackout_with_one_broken_link_stalls_all_seven.py` and `a_leader_that_cannot_reach_the_only_holder_of_its_block_learns_of_it_through_another_peer`.

## Cost

Such a roll call takes about 2 s longer than in 0.2.0. If the leader alone holds its last block, a broken link still stalls the cluster, as the guarantees say.

## What a test of the fix found

The leader asked only those who called the roll, so it never asked a holder that it reached and that called none. Once its own round is overdue, it now also asks the live peer with the best log: `leader_never_asks_the_holder_that_it_reaches.py`.

The stall remained while every caller ran 0.2.0, which passes nothing on. That release [no longer runs beside this one](../../decisions/end-of-rules-2.md).
