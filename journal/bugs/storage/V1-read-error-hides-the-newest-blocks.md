# V1: A replica forgot its newest final blocks for a passing read error

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-store-fixes.md) of the fix for [L8](L8-copies-decay-unseen.md) cut a log short on a simulated disk, and failed a read of the history during one start. The replica forgot its newest final blocks, and named none as stranded. Their bytes stayed in a file that nothing read.

## Cause

The start replaced the file before it learnt that the log had gone back, and blocks that are missing at the top leave no gap.

## Fix

After a reboot, a start exits with 74 if the bad sector is at the very end of an unsealed file, where it could hide blocks beyond the log's end. It changes no file of blocks. [R8](R8-bad-sector-in-a-file-filled-downwards.md) was a later form.

## Test

`a_log_that_is_cut_short_gives_up_no_block_for_a_read_error_that_passes` in `crates/node/tests/workers`.

## Cost

In that case, a sector that stays bad stops the start.
