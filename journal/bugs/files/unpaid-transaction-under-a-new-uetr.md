# An unpaid transaction is refused under a new UETR

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. A pacs.008 that was not paid because its TxId was in use is refused as changed once it has a UETR.

## Cause

A message claimed its kind of id before it was known whether any row could be sent.

## Fix

A run reads that claim first, and makes it last, only if it will send a row. That costs one search for each message.

## What was tried or ruled out

A message of which any row was sent keeps its claim, since new UETRs would pay that row again. Its unpaid transactions need a new MsgId.

## Test

[`unpaid_transaction_is_refused_under_a_new_uetr`](../../../check/cases/unpaid_transaction_is_refused_under_a_new_uetr.py).
