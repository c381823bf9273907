# An unpaid transaction is refused under a new UETR

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. A pacs.008 that was not paid because its TxId was in use is refused as changed once it has a UETR.

## Cause

A message claimed its kind of id before it was known whether any row could be sent.

## Fix

A run reads the [claims of its ids](regenerated-ids.md) first. It makes them last, and only for the rows that it will send.

## What was tried or ruled out

A row that was sent keeps its claim, since a new UETR would pay it again.

## Test

[`unpaid_transaction_is_refused_under_a_new_uetr`](../../../check/cases/unpaid_transaction_is_refused_under_a_new_uetr.py).
