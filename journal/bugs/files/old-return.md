# An old pacs.004 returned a later payment

**Status:** fixed.

## How it showed

An independent test of payment files found it. Past retention a TxId was used again, and an old return and an old acceptance acted on the new payments.

## Cause

Only files of payments had their dates checked.

## Fix

Every file's date is checked, and the original is compared with what is found. Past retention, an answer or a return needs its `CreDtTm` too.

## Test

[`old_return_file_returns_a_later_payment`](../../../check/cases/old_return_file_returns_a_later_payment.py).
