# A whole file was refused as cut short

**Status:** fixed.

## How it showed

An independent test of the fixes sent one row with the amount 25 and the id `INV-2025`, and no line break.

## Cause

The reader asked whether the text ends with the amount's digits.

## Fix

The amount must also be the row's last cell.

## Test

`check/cases/one_row_whose_id_ends_like_its_amount_is_refused.py`.
