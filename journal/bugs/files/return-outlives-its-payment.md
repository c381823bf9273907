# A settled return was rejected once its payment was past retention

**Status:** fixed.

## How it showed

An independent test of the clients found it. The repeated pacs.004 exited with 1, or said RJCT once another bank had used the TxId. A repeated `kestrel return --id` exited with 5.

## Cause

Both took the return's accounts from its payment.

## Fix

Both now take them from what the return's own id has recorded, which for a file must be later than its date. Past retention, that costs a search for each return that names no payer.

## What was tried or ruled out

Without `--amount`, the command cannot check that the recorded return was the whole payment, so it prints that return's amount.

## Test

[`settled_return_is_rejected_once_its_payment_is_gone`](../../../check/cases/settled_return_is_rejected_once_its_payment_is_gone.py).
