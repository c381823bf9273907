# An order that ends a second overdraft was refused as a twin

**Status:** fixed for the settings of an account. Another such order must be proposed again.

## How it showed

An independent test of the fixes had two overdrafts and both their ends approved ahead. The second end was refused, so the credit stayed open.

## Cause

`order submit` could not tell two intended uses of one setting from two proposals of one.

## Fix

An order's number shows when it was proposed. Both equal orders were meant if a contrary one for that account was proposed between them, and has taken effect since the first.

## Test

`check/cases/order_that_ends_a_second_overdraft_is_refused.py`.

## Cost

The operator's feed is read to its end even after a twin is found.
