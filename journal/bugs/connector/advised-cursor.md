# The cursor that an error advised booked a block twice

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. After a recovery, the error said to read again from the announced height. That block was kept, and came a second time.

## Cause

The announced height is the last that was kept, and a cursor names the next place to read.

## Fix

The error names the first block to take back, and gives the whole cursor. That block follows the last one that the old timeline certified, and never lies beyond the reader's own cursor. The height after the announced one would not do: the kept log can end in a deposed leader's blocks, which the reader never saw. A cursor above the recovered ledger's end now gets this error too, where it got one with no advice.

## Test

[`cursor_that_the_error_advises_books_a_payment_twice`](../../../check/cases/cursor_that_the_error_advises_books_a_payment_twice.py).

## Cost

If the replica cannot place the cursor's timeline, the error still refers to the announced height, or to the reader's own cursor if that is lower. A review found that the first wording lacked that clause, and skipped payments: [`advice_after_a_restore_skips_what_a_slow_hub_has_not_read`](../../../check/cases/advice_after_a_restore_skips_what_a_slow_hub_has_not_read.py).
