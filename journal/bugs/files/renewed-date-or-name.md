# A file was paid again under a renewed date, or under a new name on the same day

**Status:** partly fixed. The ledger remembers 1,024 files, and equal rows for 20 hours.

## How it showed

An audit of the known issues found that both had been called limits without an attempt.

## Cause

Only the retained history had a file's name, and nothing had its content.

## Fix

[A window of sequence numbers, and a claim of the rows](../../decisions/copies-of-files.md).

## Test

[`forgotten_file_is_paid_again_under_a_later_date`](../../../check/cases/forgotten_file_is_paid_again_under_a_later_date.py), [`equal_file_under_a_new_name_is_paid_again`](../../../check/cases/equal_file_under_a_new_name_is_paid_again.py) and [`equal_rows_are_paid_when_they_are_meant`](../../../check/cases/equal_rows_are_paid_when_they_are_meant.py). The ledger's `file_clients.rs` has the window.
