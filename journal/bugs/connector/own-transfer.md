# A bank's own transfer came in and never went out

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. A link, a confirmation or a numbered transfer between a bank's own accounts showed its credit in the stream, and not its debit.

## Cause

One function chose the credits to tell, and another the debits.

## Fix

Both use `told_transfer`, so a member's own request shows both sides or neither.

## Test

[`own_transfer_comes_in_and_never_goes_out`](../../../check/cases/own_transfer_comes_in_and_never_goes_out.py).

## Cost

None.
