# A run of 0.2.0 with like rows and a listed number could not be finished

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. Release 0.2.0 began a message with two like rows, whose payer was a listed number beside a BIC. The same message was then refused as changed.

## Cause

Release 0.2.0 takes such a number for the settlement account. Among like rows, any difference from the record refused the file.

## Fix

A record with the accounts that 0.2.0 chooses counts as unchanged, so the unpaid rows are paid.

## What was tried or ruled out

The old row is not called settled, since it moved money between other accounts than the row now names. It is reported with its place.

## Test

[`old_run_with_like_rows_and_a_listed_number_cannot_be_finished`](../../../check/cases/old_run_with_like_rows_and_a_listed_number_cannot_be_finished.py).
