# M2: A lost copy of the timeline was not written again

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-last-repairs.md) took away one of the two files that record the timeline. A start did not write it again while the other was sound. So the three losses of [Y7](Y7-disk-that-loses-its-timeline.md) did not have to come together.

## Cause

`Log::open_scanned` compared only the first sound copy with the log.

## Fix

A start writes both copies again if either is lost.

## Test

`a_start_writes_a_lost_copy_of_the_timeline_again` in `crates/node/tests/workers/boot.rs`.
