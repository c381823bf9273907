# A similar id refused a new file

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. A file with the id `1` was refused because another file had paid `0001`, from another account and with another amount.

## Cause

Only the payees' accounts were compared, and one settlement account stands for a whole bank.

## Fix

Two such rows are also two payments if both their payers and their amounts differ. A row that shares the payee's account and either of those still refuses its file, and needs another id.

## What was tried or ruled out

Asking for the same payer, amount and reference would pay a row again if its amount was corrected in the spreadsheet that rewrote its id.

## Test

[`new_file_with_a_similar_id_is_refused`](../../../check/cases/new_file_with_a_similar_id_is_refused.py).
