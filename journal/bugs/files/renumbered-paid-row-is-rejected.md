# A report rejects a paid row that has moved to a used id

**Status:** open.

## How it showed

An independent test of the clients removed a row from a paid file whose ids are row numbers. The rows that moved up were RJCT.

## Cause

A conflict is compared only with the payment under its own id.

## Fix

None has been tried.

## Test

`check/cases/renumbered_paid_row_is_reported_as_rejected.py` is expected to fail.
