# An order that ends a second overdraft is refused as a twin

**Status:** open.

## How it showed

An independent test of the fixes had two overdrafts and both their ends approved ahead. The second end was refused, so the credit stayed open.

## Cause

`order submit` cannot tell two intended uses of one setting from two proposals of one.

## Fix

None. The check stays, since it fails aloud, and without it a forgotten order takes effect in silence.

## Test

`check/cases/order_that_ends_a_second_overdraft_is_refused.py` is expected to fail.
