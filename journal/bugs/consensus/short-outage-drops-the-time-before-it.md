# A short outage dropped the time before it from a hold

**Status:** fixed.

## How it showed

It was found by reading, when the simulator's check of a new leader's elapsed time was [made strict again](../../reviews/changed-tests/stalls-of-the-core.md). No seed has shown it.

## Cause

While the date is ahead of the clocks, a leader counted only 10 s and the time since it had last heard no majority of agreeing clocks. So an outage of three seconds, 40 s after an idle ledger's last block, made holds 30 s late.
The guarantees excused only the outage itself.

## Fix

The leader also counts the time before the outage in which it was in touch, up to a minute. Voters that have restarted meanwhile have counted none of that, and they tolerate 90 s, so it cannot count more.
The guarantees now name that minute, which matters only if no block is ordered for longer.

## Test

`while_the_date_is_ahead_a_leader_leaves_out_only_the_time_in_which_it_was_out_of_touch`.
