# A fast clock or `--late` paid a file of the future

**Status:** fixed.

## How it showed

An independent test of payment files found it. Tomorrow's file was paid from a machine that was three hours fast, and `--late` paid one that was dated next year.

## Cause

Today was the sender's, and `--late` skipped every check of dates.

## Fix

Both dates are compared with the ledger's. Only `file check`, which is offline, uses the local clock.

## Test

[`future_file_is_paid_by_a_fast_clock_or_with_late`](../../../check/cases/future_file_is_paid_by_a_fast_clock_or_with_late.py).
