# O3: A retry from an expired gap was sent after a block that did not hold it

**Status:** fixed.

## How it showed

Simulator seed 34068611 failed at 89eb2b2. A number had been used in block 66, in a gap that every peer had given up. The replica answered that it no longer held block 27, and that another might.
That answer is retryable, but its reason was false.

## Cause

Since the fix to [Y6](Y6-gap-that-every-peer-let-expire.md), the search for a number passes over such a gap and goes on below it. If it then reached the floor while the replica still believed
that some peer kept older blocks, it reported the floor and forgot the gap.

## Fix

It reports the gap as missing then, as it did before that fix.

## Test

`a_retry_from_an_expired_gap_is_not_sent_after_an_older_block` in `crates/node/tests/workers/archive.rs`.
