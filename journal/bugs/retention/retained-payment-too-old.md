# A search called a retained payment too old

**Status:** fixed.

## How it showed

Independent tests searched for a retained payment while the floor rose, and with a `since` below the floor.

## Cause

The search began at a height that it had fixed beforehand, and failed as a whole if that was gone.

## Fix

A first page goes on from the floor, and says that it is truncated. Only an empty result is too old.

A search that the floor overtakes starts again.

## Test

[`retained_payment_is_too_old_while_the_floor_rises`](../../../check/cases/retained_payment_is_too_old_while_the_floor_rises.py), [`retained_payment_is_too_old_for_its_since`](../../../check/cases/retained_payment_is_too_old_for_its_since.py).
