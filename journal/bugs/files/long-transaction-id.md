# A reused TxId of 32 digits, or RtrId, was called settled

**Status:** fixed.

## How it showed

An independent test of the clients found it. The next day's equal payment or return under the same id exited with 0, and was not paid.

## Cause

Both counted as unique, as a UETR does.

## Fix

Both now claim their parties and date, as [any TxId does](reused-transaction-id.md), and keep their payment ids. Each takes two requests.

## Test

[`reused_long_transaction_id_is_called_settled`](../../../check/cases/reused_long_transaction_id_is_called_settled.py).
