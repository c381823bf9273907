# N4: one flipped bit in a logbook paid an invoice twice

**Status:** fixed.

## How it showed

The check of the promises flipped one bit of a name in a logbook. That invoice was paid a second time.

## Cause

Lines had no checksum, so the changed name counted as another, and the true one as new.

## Fix

Each line carries a hash that is chained to all before it. That came with the fix for [W3](W3-two-holders.md), whose page gives the cost.

## Test

`test_a_logbook_with_a_flipped_bit_is_refused` in `clients/python/tests/test_two_holders.py`.
