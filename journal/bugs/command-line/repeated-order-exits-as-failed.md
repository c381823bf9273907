# The repeat of a settled order exited with 1

**Status:** fixed.

## How it showed

An independent test of the core submitted an order again while no majority answered. The order had already issued money, but the command exited with 1 instead of 5. A program that took this for a failure might propose a second order.

## Cause

`kestrel order submit` reads the policy and then looks the order up. Only a failure of the second read counted as an unknown outcome, and in an outage it is the first that fails.

## Fix

A failure of either read ends the command as *unknown*. `kestrel date confirm` had the same mistake when it was repeated under its number, and now ends in the same way.

## Test

[`repeat_of_a_settled_order_exits_as_failed.py`](../../../check/cases/repeat_of_a_settled_order_exits_as_failed.py) failed before the fix, and holds now.

## Cost

A first submission in an outage also exits with 5, since the command cannot tell it from a repeat.
