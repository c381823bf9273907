# A recovery brought back a listed key of the operator's in silence

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it.

## Cause

`recover` and `open` dropped the operator's entries, because revoking such a key may take an order.

## Fix

Both commands name those keys, and `open` revokes each that takes no order, except the one that it uses.

## Test

`check/cases/recovery_revives_a_listed_key_of_the_operator.py`.
[`recovery_revives_an_operators_key_under_approvals.py`](../../../check/cases/recovery_revives_an_operators_key_under_approvals.py) shows that `open` [now refuses](revoked-key-is-back-after-a-recovery.md) if its revocation takes an order.

## Cost

None.
