# V5: Retention by age never began if the oldest block was lost everywhere

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-store-fixes.md) removed the first block from a simulated disk that had no retention clock, as after a restore or an upgrade. `retention_days` then never deleted anything.

## Cause

The [retention clock](L4-wrong-clocks.md) begins at the oldest block or at a peer's clock, and never above a gap. Here no replica had either.

## Fix

A provisional clock above the gap was tried and undone, since it aged the blocks that then filled the gap ([R1](R1-rebuilt-replica-deletes-history-early.md)).

Now no clock runs above the gap. The replica only counts for how long the top of the gap has not moved, by its monotonic clock, in the file `history-wait`. The missing blocks were final before that wait began. So once it has lasted
for `retention_days`, they are past retention whatever any wall clock says, and the gap is given up if the wall clock and the newest block's time agree. The clock then begins at the oldest block, as usual. Such a clock is never given to a peer, which may keep more and
yet be sent the missing blocks. The same holds for a gap just above the blocks that are stamped 1970, and a clock that began at those no longer leaves January 1970 by counting.

At first the wait alone decided. The simulator's seed 4250 then gave up a gap that was still young by the newest block's time, which is what the setting counts.

## Test

`a_hole_…`, `a_wait_…` and `a_clock_that_began_after_a_wait_is_given_to_no_peer` in `crates/node/tests/workers/ages.rs`.

## Cost

Such a cluster's history first grows by one and a half times `retention_days`, and a replica which is rebuilt in it begins a clock of its own.
