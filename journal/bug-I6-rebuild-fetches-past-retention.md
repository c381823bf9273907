# I6: A rebuilt replica fetches far more than its retention

## How it showed

On simulated disks, a replica that keeps ten seconds was rebuilt from a peer that keeps everything from block 2 on. It came to hold all 98 blocks. From a peer that begins at block 1, it held 11 at most.
A disk that is sized for `retention_days` can fill in this way.

## Cause

Since [B2](bug-B2-one-peers-clock-ages-history.md), a replica ignores a clock that began above its floor, however long ago that was. A rebuilt replica's floor is zero until every peer has refused the oldest gap.
All clocks begin above zero after a restore of a recent backup, or an upgrade of a cluster that has deleted history. By reading, one peer that is down then also delays retention by age for up to `retention_days`.

## Still open

One fix was tried and undone. A replica also took a clock by which one of its blocks above `began_above` was past retention, since all blocks below that one are older still. The test below then passed, but three tests of
B2's fix failed: `a_guess_ages_no_older_block_whatever_way_it_takes`, `a_guess_is_taken_once_the_blocks_below_it_are_given_up` and `a_saved_clock_that_does_not_say_where_it_began_ages_no_older_block`.

In those, a guess has run for 31 s under a retention of 10 s, and they require that it deletes nothing below where it began. This bug's test requires such a deletion, so one of the two rules must give way.
The deletion may well be right, but it cannot be undone, and this bug only keeps too much. So B2's rule stays.

## Test

`a_rebuilt_replica_keeps_to_its_retention_by_a_clock_that_began_long_ago` in `crates/node/tests/workers/ages.rs`, which is expected to fail.
