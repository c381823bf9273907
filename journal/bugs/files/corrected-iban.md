# A row with a corrected IBAN was called settled

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. The payee was changed to another customer of the same bank, and the row was reported as paid.

## Cause

Both IBANs have one settlement account, so the ledger saw a repeat.

## Fix

A row with an `id` or a UETR claims its parties if a settlement account stands for either. Each such row takes two requests. What only 0.2.0 has sent has no such claim.

## Test

[`row_with_a_corrected_iban_is_called_settled`](../../../check/cases/row_with_a_corrected_iban_is_called_settled.py).
