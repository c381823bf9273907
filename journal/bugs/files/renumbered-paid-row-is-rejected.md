# A report rejected a row that was paid

**Status:** fixed.

## How it showed

An independent test of the clients and files removed a row from a paid file whose ids are row numbers. The rows that moved up were RJCT. So was a paid row whose reference a spreadsheet had stripped of its zeros.

## Cause

A conflict was compared only with the payment under its own id, and only with its reference.

## Fix

A conflict is PDNG if its id has paid the same parties and amount, or if the latest entries of its account hold an equal payment.

## What was tried or ruled out

Reporting every conflict as PDNG would hide that a changed amount was never paid.

## Test

`check/cases/renumbered_paid_row_is_reported_as_rejected.py` and `paid_row_whose_reference_was_resaved_is_rejected.py`.

## Cost

A run with a conflict reads up to 10,000 entries more than it has rows, for each of up to 32 accounts. An older payment is missed.
