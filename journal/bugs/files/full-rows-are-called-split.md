# Sound rows were refused as split amounts

**Status:** fixed.

## How it showed

An independent test of the fixes sent whole amounts before ids of three digits, in quotation marks or before a currency.

## Cause

The check of split amounts looked only at the two cells' texts.

## Fix

Cells that a quotation mark parts raise no doubt, and nor does a row whose currency is in its place after them. `850,105,Rent` is still refused.

## Test

`check/cases/full_rows_with_three_digit_ids_are_refused.py`.
