# An unpaid transaction is refused under a new UETR

**Status:** open.

## How it showed

An independent test of the fixes to files found it. A pacs.008 that was not paid because its TxId was in use is refused as changed once it has a UETR.

## Cause

A message claims its kind of id before it is known whether any row can be sent.

## What to do meanwhile

Give it a new MsgId too.

## What was tried or ruled out

Claiming the kind after the rows' claims may mend it. That reorders the guard against paying a converted message twice, and has not been tried.

## Test

[`unpaid_transaction_is_refused_under_a_new_uetr`](../../../check/cases/unpaid_transaction_is_refused_under_a_new_uetr.py), which is expected to fail.
