# A structured reference hid another customer's payment

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. Release 0.2.0 paid one customer's row. Another customer's row, with the same id and amount and another structured reference, was called settled and not paid.

## Cause

Release 0.2.0 sends no structured reference, so the ledger answered with a conflict. The command then took the record for the row's own, without comparing its age with the file's date.

## Fix

The age is checked for every row whose record precedes its claim, however that record was found.

## What was tried or ruled out

Calling every such conflict doubtful would misreport the messages that 0.2.0 truly paid.

## Test

[`structured_reference_hides_another_customers_old_payment`](../../../check/cases/structured_reference_hides_another_customers_old_payment.py).
