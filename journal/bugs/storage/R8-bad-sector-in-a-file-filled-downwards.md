# R8: A replica still forgot its newest final blocks for a passing read error

**Status:** fixed.

## How it showed

[A review](../../reviews/second-review-of-store-fixes.md) repeated [V1](V1-read-error-hides-the-newest-blocks.md) on a simulated disk, with a file of history that had been filled downwards, and with a log that ends in an earlier term. The start gave up the blocks in both.

## Cause

To tell whether a bad sector could hide blocks beyond the log's end, the start assumed that higher blocks are written later. It also compared only heights, and not terms.

## Fix

The start compares terms too, and makes that assumption only if the highest block that it can read follows a lower one. Otherwise it exits with 74, and changes no file of blocks.

## Test

`a_read_error_that_passes_costs_no_block_of_a_file_that_was_filled_downwards` and `a_long_log_of_an_earlier_term_does_not_excuse_a_bad_sector`, in `crates/node/tests/workers`.

## Cost

In those two cases, a sector that stays bad stops the start.
