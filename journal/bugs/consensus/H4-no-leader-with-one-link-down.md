# H4: No leader was elected although four replicas all reached one of them

**Status:** fixed.

## How it showed

Three replicas were down, and one link among the other four was cut. No leader was elected until the link or a fifth replica was back. Nothing was lost.

## Cause

The replica with the best log did not reach all of the other three, so it could not get four votes. Those that reached everybody had a worse log, so it did not vote for them.

## Fix

A replica that has seen a majority's pre-votes for a second, and that they would not elect with its own log, [fetches a better one](../../../crates/replica/src/voter/better_log.rs)
into memory. It then stands for that log. Only once a majority has voted for it does it write the copy over its own log, and it leads once that is on disk.

A vote already names the log for which it counts, so voters do nothing new, and no message has changed.

The order matters. The audit's trial copied first and stood afterwards. A log that ranks higher can lack a block that the replica has signed, and that a leader which it cannot hear
is about to make final, so the trial could drop such a block. After the votes, no leader of an earlier term can make anything more final, and the log that won them holds all that is. The
candidate then gives up only what a follower of any new leader would.

## Test

- `four_that_all_reach_one_of_them_elect_a_leader_whichever_has_the_best_log` among the scenarios was the expected failure.
- `crates/replica/src/recovery/tests/star.rs` shows that the candidate's own blocks stay until the votes are in, and that a long log comes in pieces.
- The simulator's [`star` seeds](../../decisions/simulator.md#harder-seeds), of which 82 in 1,000 stalled before.
- [The model](../../decisions/model-check.md#a-candidate-that-copies-a-log) has the design, and finds three wrong versions of it, the audit's among them.

The audit's case on real processes stalls before the fix, and holds after it. 85,000 new ordinary seeds ran after it, over four commits, and 7,000 new `star` seeds. None forked or lacked a leader.
One missed the deadline behind gateways of 2 KiB (H11). All other failures were answers about retention, from two other changes of that time (Y6, and the start of the retention clock).
Ordinary seeds seldom copy a log, so the fix's safety rests mostly on the model and on the direct tests. A build that copied without the votes broke no rule of safety in 1,500 `star` seeds.

## Review

[A review](../../reviews/review-of-the-election.md) found that a long copy never ended on a thin link ([G2](G2-log-copied-over-a-thin-link.md)), and that three of its rules had no test ([G3](../tests/G3-untested-rules-of-the-copy.md)).

## Cost

Such an election takes a second longer than others, and the time to fetch the blocks that are not final at the peer. The candidate holds them in memory meanwhile, which is about one window, or 16 MiB.
