# I7: A clock that began at the end of a segment ages that segment's earlier blocks elsewhere

**Status:** fixed.

## How it showed

On simulated disks, a peer without `history-clock` had a first segment that began before the time was known, and ended after a jump of the ledger's time. A rebuilt replica with other segments, and a wall clock that was
ahead too, took that peer's clock. It at once deleted the blocks from before the jump. At most the peer's first segment is at stake.

## Cause

`oldest_time` passed over a first block from 1970, and took the time of the segment's last block. But the clock [said](B2-one-peers-clock-ages-history.md) that it began at the floor.

## Fix

The clock now begins at the first block that has a true time, which it finds by a binary search of that segment. Only blocks from 1970 lie below that one, so where the segments end no longer matters.
If a read fails, the clock stays as it was and the search is repeated, which only keeps more.

## Test

`a_clock_that_began_at_the_end_of_a_segment_ages_no_earlier_block_of_it` and `a_clock_begins_at_the_first_true_time_within_a_segment` in `crates/node/tests/workers/ages.rs`.

## Cost

A few blocks are read once. Such a clock begins earlier than it did, by the span of one segment at most. No format has changed, so a clock that an earlier release saved is not corrected.
