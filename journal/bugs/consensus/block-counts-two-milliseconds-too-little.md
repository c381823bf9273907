# A block counts two milliseconds too little

**Status:** fixed. The simulator's oracle was wrong, and no hold was late.

## How it showed

In plain seed 11577 the first leader cuts six blocks at once, and a seventh 2.3 ms later, which counts 2 µs.

## Cause

Most wall clocks are wrong there, so the ledger has no date yet, and its blocks hold only barriers and an operator's request. Voters account for elapsed time by the blocks' dates.
With every date zero they see none pass, so an honest leader [counts ten seconds](../../../crates/replica/src/ledger_time/bounds.rs) in all. Its first block used those up.
Each later one gets only the rounding of two dates, which is the 2 µs.

No hold can exist meanwhile, since a gateway takes no member's batch without a date. Our first suspect, the [debt to the wall clock](../../decisions/wall-clock-as-witness.md), had no part in it.

## Fix

The [oracle](../../reviews/changed-tests/undated-blocks.md) demands no count of a block without a date, and demands instead that no hold is open there.
Letting such blocks count freely was rejected: a replica that got many of them at once could not tell them from a stolen leader's.
