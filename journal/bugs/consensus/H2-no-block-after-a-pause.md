# H2: After a pause of 40 s the leader cut no block for 200 s

**Status:** fixed.

## How it showed

A replica that the majority needed was paused while it executed a block. It woke, every replica said that it served, and nothing settled for minutes.

## Cause

From outside, a pause looks like work, so the replica reported a capacity of a few transfers a second. That report is normal again within about three
seconds. But the leader cut one block meanwhile, worked out from that rate when the next could follow, and never looked at that time again.

## Fix

At each heartbeat the flow controller works out the last block's pace again from the present rate, and keeps the earlier of the two times.

## Test

`failover::a_long_pause_in_the_middle_of_a_block_stalls_nothing_once_it_is_over` among the scenarios, and
`a_block_that_was_paced_by_a_low_report_is_paced_anew_by_the_next` in `crates/replica/src/flow/controller/tests.rs`.

## Cost

None.
