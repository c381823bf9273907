# Only 64 paying accounts were checked

**Status:** fixed.

## How it showed

An independent test of payment files found it. A wrong currency in row 70 used its id up.

## Cause

The check had a limit.

## Fix

Every paying account is read. That takes one read for each.

## Test

[`wrong_row_after_sixty_four_payers_passes_the_check`](../../../check/cases/wrong_row_after_sixty_four_payers_passes_the_check.py).
