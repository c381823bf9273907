# R2: Statements of blocks that were kept were called too old

**Status:** fixed.

## How it showed

[A review](../../reviews/second-review-of-store-fixes.md) attacked a first attempt to fix [Y6](Y6-gap-that-every-peer-let-expire.md), on simulated disks and on three processes. With an expired gap above older blocks, statements of those blocks were told `too_old`. A statement with no start failed, and so did `kestrel feed`.

## Cause

That attempt answered `too_old` for whatever met the gap. A page that ran into it was dropped with the entries that it had found, and an empty page sought its balance across the gap.

## Fix

That attempt was undone, since Y6 itself gave only retryable answers.

## Test

`a_statement_that_runs_into_an_expired_gap_is_not_too_old` and `a_statement_below_an_expired_gap_is_not_too_old`, in `crates/node/tests/workers`.
