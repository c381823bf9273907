# H14: Two stale rejections stopped a leader's appends to a follower for good

**Status:** fixed.

## How it showed

In simulator seed 43044913 two of three replicas were healed, and no block became final, even in 300 s more. No answer was wrong, and nothing was lost.

The seed's network reorders messages. The leader heard from its only follower that it had appended block 215. Then came two older rejections, of the appends after 216 and after 215.
From then on the leader sent only empty appends after block 214, which the follower confirmed. The follower answered heartbeats, so the leader stayed.

The real transport keeps each stream in order. We did not find out whether a reconnection can reorder these three messages.

## Cause

The first rejection makes raft-rs probe, and the second lowers `next_idx` to 215, although `matched` is 215 already. Kestrel empties repeated probes, so raft-rs sees no progress in their answers.
`correct_progress` made up for that only if `next_idx` was `matched + 1`.

## Fix

If a follower acknowledges an append while its probe lies at or below what has matched, the leader forgets what it believed of that follower, and takes its word afresh. It already does so for a follower that is back from catching up.
That lowers what the leader counts as stored, and the acknowledgement is then counted as it would have been anyway.

## Test

`a_leader_goes_on_after_rejections_that_arrive_behind_a_later_acknowledgement` in `crates/sim/tests/known_seeds.rs` runs that seed, which fails without the fix.
With the fix, the seed meets the same order of messages earlier, resumes at once, and then takes another course. So it does not reach the very stall that it showed.

The simulator's workload has changed since, and the seed's course with it. `a_leader_streams_again_after_two_rejections_that_come_behind_a_later_acknowledgement` in `crates/replica/src/order/tests.rs` gives a leader the three messages directly.

## Cost

In that state, all blocks after the acknowledged one may be sent again. The fix changed the course of 11 of 500 simulator seeds, and of none of 8 overloads, going by their counts.

## Review

A second engineer read the fix against raft-rs, and found no harm to safety, no loop and no other way to the same stall.
