# R9: `kestrel status` said healthy while every whole backup failed

**Status:** fixed.

## How it showed

[A review](../../reviews/second-review-of-store-fixes.md) attacked a first attempt to fix [Y6](../retention/Y6-gap-that-every-peer-let-expire.md). With an expired gap, every whole backup failed and advised waiting until `kestrel status` said healthy, which it already did.

## Cause

That attempt stopped counting the gap as missing. Only a line in the log reported it.

## Fix

That attempt was undone, since Y6 itself gave only retryable answers.

## Test

`a_gap_that_stops_a_whole_backup_counts_as_missing_although_a_retry_is_too_old` in `crates/node/tests/workers/archive.rs` fails if an expired gap is left out of the missing blocks.
`a_replica_that_copies_history_shows_its_progress_and_the_time_left` in `crates/server/src/diagnosis/tests.rs` shows that `status` is degraded while any are missing.
Y6's expected failure demands that none is missing, so a fix of Y6 must report the gap in another way, and change the first test to demand that.
