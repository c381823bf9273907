# I2 and I3: A retention clock that began above missing blocks was still given to peers

**Status:** fixed.

## How it showed

The ledger's time had [jumped a year ahead](L4-wrong-clocks.md), and the wall clocks were still ahead. One replica held only blocks from after the jump, and began its clock at those. A peer that had every block,
a retention of a day and no `history-clock` took that clock, and deleted the blocks from the minute before the jump. This was shown on `History` alone.

- **I2.** The first replica had given up its gap after a wait, and then one bit of `history-wait` was flipped.
- **I3.** Its `retention_mib` gave up the gap before the wait had ended. This is a form of [B2](B2-one-peers-clock-ages-history.md) in which no sound clock is heard, so taking the least of those heard does not help.

## Cause

The mark that kept such a clock from peers was not in the clock's own file, and counted as absent if its file was damaged. Only the wait set it.

## Fix

The fix for [B2](B2-one-peers-clock-ages-history.md) covers both. The clock's own file says where it began, however the blocks below were given up, and a peer that keeps those blocks ignores it.

## Test

`a_clock_that_began_after_a_wait_is_given_to_no_peer_after_damage` and `a_clock_that_began_above_what_a_limit_on_size_took_is_given_to_no_peer` in `crates/node/tests/workers/ages.rs`.
