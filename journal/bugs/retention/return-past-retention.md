# K38: A return of a payment past retention was refused as unknown

**Status:** fixed.

## How it showed

It was a known issue, and an independent test reproduced it. The refusal was recorded, and used the return's id up.

## Cause

The search for the payment took history that was gone for history that lacked it.

## Fix

Such a return is too old, and records nothing.

Once any history is past retention, a return of a payment that never existed is too old as well.

## Test

[`return_past_retention_is_refused_as_unknown`](../../../check/cases/return_past_retention_is_refused_as_unknown.py).
