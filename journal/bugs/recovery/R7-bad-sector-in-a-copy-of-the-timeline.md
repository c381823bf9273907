# R7: One bad sector in a copy of the timeline stopped every start

**Status:** fixed.

## How it showed

[A review](../../reviews/second-review-of-store-fixes.md) of the fix for [Y7](Y7-disk-that-loses-its-timeline.md) made one of the two files that record the timeline unreadable, on a simulated disk. The replica did not start, whichever of them it was.

## Cause

A start demanded that both could be read.

## Fix

It passes over a copy that cannot be read, if the other is sound.

## Test

`a_bad_sector_in_one_copy_of_the_timeline_does_not_stop_a_start` in `crates/node/tests/workers`.
