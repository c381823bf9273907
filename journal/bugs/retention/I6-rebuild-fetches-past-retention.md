# I6: A rebuilt replica fetches far more than its retention

**Status:** fixed.

## How it showed

On simulated disks, a replica that keeps ten seconds was rebuilt from a peer that keeps everything from block 2 on. It came to hold all 98 blocks. From a peer that begins at block 1, it held 11 at most.
A disk that is sized for `retention_days` can fill in this way.

## Cause

Since [B2](B2-one-peers-clock-ages-history.md), a replica ignores a clock that began above its floor, however long ago that was. A rebuilt replica's floor is zero until every peer has refused the oldest gap.
All clocks begin above zero after a restore of a recent backup, or an upgrade of a cluster that has deleted history. By reading, one peer that is down then also delays retention by age for up to `retention_days`.

## Fix

A replica also takes a clock by which one of its blocks above `began_above` is past retention, since all blocks below that one are older still. At first that was undone, because three tests of
B2's fix failed: `a_guess_ages_no_older_block_whatever_way_it_takes`, `a_guess_is_taken_once_the_blocks_below_it_are_given_up` and `a_saved_clock_that_does_not_say_where_it_began_ages_no_older_block`.

In those, a guess had run for 31 s under a retention of 10 s, and they required that it deletes nothing below where it began. This bug's test requires such a deletion.

## Review

**The operator's retention allows that deletion, so the three tests were wrong to forbid it.** The blocks below a guess were final before it began. It has since run for 31 s by a monotonic clock, so they are at least 31 s old,
whatever the ledger's time and the wall clocks say, and the operator asked for 10 s. The tests need the 31 s only because a clock is first saved after 30 s. B2 was the deletion of blocks that were *younger* than the retention.

The rule holds in general too. A guess begins no later than the time of any block above `began_above`, unless that block and all below it are from 1970, and it gains two seconds at most in each second.
If it is a whole retention past such a block, at least half of the retention has truly passed, and less than the whole only while wall clocks were ahead. A sound clock has the same bound, which
[the manual](../../../docs/backup.md) states. With the fix, a guess and a sound clock first took the last block before the jump in the same second: after 3, 6, 16 and 36 s under retentions of 5, 10, 30 and 70 s.

The three tests now give the rebuilt replica a retention of 70 s, which is more than the guess has counted. So changed, they pass with the fix, and each still fails without B2's fix.

## Test

`a_rebuilt_replica_keeps_to_its_retention_by_a_clock_that_began_long_ago` in `crates/node/tests/workers/ages.rs`. `a_guess_ages_older_blocks_only_once_it_has_itself_counted_the_retention` tests the boundary.
