# A point between thousands paid a thousandth

**Status:** fixed.

## How it showed

An independent test of payment files found it. In dinars, `1.250` beside `2.500,750` paid 1.25.

## Cause

Each amount was read alone, and three decimals are usual in that currency.

## Fix

Such an amount refuses the file if any other has a decimal comma, or points between thousands. Alone it still has a decimal point.

## Test

[`dinars_with_a_thousands_point_pay_a_thousandth`](../../../check/cases/dinars_with_a_thousands_point_pay_a_thousandth.py).
