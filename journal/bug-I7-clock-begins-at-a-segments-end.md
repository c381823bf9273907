# I7: A clock that began at the end of a segment ages that segment's earlier blocks elsewhere

## How it showed

On simulated disks, a peer without `history-clock` had a first segment that began before the time was known, and ended after a jump of the ledger's time. A rebuilt replica with other segments, and a wall clock that was
ahead too, took that peer's clock. It at once deleted the blocks from before the jump. At most the peer's first segment is at stake.

## Cause

`oldest_time` passes over a first block from 1970, and takes the time of the segment's last block. But the clock [says](bug-B2-one-peers-clock-ages-history.md) that it began at the floor.

## Still open

Such a clock could say above which block it truly began. Its own replica must then still accept it at the next start.

## Test

`a_clock_that_began_at_the_end_of_a_segment_ages_no_earlier_block_of_it` in `crates/node/tests/workers/ages.rs`, which is expected to fail.
