# R6: After a read error in a build's first start, the service was not restarted

**Status:** fixed.

## How it showed

[A review](../../reviews/second-review-of-store-fixes.md) of the fix for [V3](V3-read-error-excuses-a-wrong-verdict.md) failed a read of a simulated disk during a build's check of the history. The replica exited with 78, after which systemd does not start it again.

## Cause

The error counted as files that cannot be used, and not as a disk that fails.

## Fix

It counts as a failure of the disk, so the replica exits with 74.

## Test

`a_read_error_during_the_check_is_a_failure_of_the_disk` in `crates/node/tests/workers`.
