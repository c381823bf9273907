# After a recovery that loses the operator's change of key, the closed cluster honours neither key

**Status:** open.

## How it showed

An independent test of the fixes to recovery found it. Release 0.2.0 does not have it.

## Cause

`revoked-keys.toml` only grows, so an order for the old key is refused. An order for the new key closes the cluster to all but a key that the ledger lacks. `recover` exits with 0, cannot write `lost-revocations` (it warns), and `open` lets a revoked member's key pay. A routine rotation is enough. Ways out, not tried: edit `closed-to-members` or delete `revoked-keys.toml` on each replica.

## Fix

None has been tried. This is the proposal. Let the key that the closed cluster honours differ from the order's holder, and refuse a key that the best disk's ledger lacks.

## Test

`check/cases/recovery_that_loses_a_new_operator_key_honours_no_key.py`, which is expected to fail.
