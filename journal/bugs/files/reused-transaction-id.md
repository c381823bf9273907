# The next day's TxId was called settled and not paid

**Status:** fixed.

## How it showed

An independent test of payment files found it. Two pacs.008 with TxId 000001 differed in date and in both customers.

## Cause

None of those reaches the ledger.

## Fix

Each TxId has a [claim](../../decisions/claims-of-files.md) with its parties and date. The second payment is a conflict. Each such transaction takes two requests.

## Test

[`next_days_transaction_id_is_called_settled_and_not_paid`](../../../check/cases/next_days_transaction_id_is_called_settled_and_not_paid.py).
