# R4: Frequent restarts stopped a retention by age above a hole

**Status:** fixed.

## How it showed

[A review](../../reviews/second-review-of-store-fixes.md) restarted a simulated replica every 31 s under a retention of 70 s. Its oldest block was lost everywhere, and it never deleted anything.

## Cause

The first attempt to fix [V5](V5-hole-stops-retention-by-age.md) ran a provisional clock above the gap. That clock was not saved, so each start began it again.

## Fix

That attempt was undone. The wait that replaced it is saved every 30 s in the file `history-wait`, so the time of one life counts in the next. A life of under 30 s may not count.

## Test

`a_hole_at_the_oldest_block_does_not_stop_retention_across_restarts` in `crates/node/tests/workers/ages.rs`.
