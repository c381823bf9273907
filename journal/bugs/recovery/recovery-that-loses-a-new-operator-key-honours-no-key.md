# After a recovery that loses the operator's change of key, the closed cluster honours neither key

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. Release 0.2.0 does not have it.

## Cause

`revoked-keys.toml` only grows, so an order for the old key is refused. An order for the new key closes the cluster to all but a key that the ledger lacks. `recover` exits with 0, cannot write `lost-revocations` (it warns), and `open` lets a revoked member's key pay. A routine rotation is enough. Ways out, not tried: edit `closed-to-members` or delete `revoked-keys.toml` on each replica.

## Fix

Once the cluster serves, `recover` asks whether its ledger has the order's holder. If it does not, the command closes the replicas to all but the directory's `keys/operator.key`, if the ledger has that, and says so. Otherwise it says what to do. `open` does the same before it repeats a revocation, in case `recover` was interrupted.

## Test

`check/cases/recovery_that_loses_a_new_operator_key_honours_no_key.py`.

## Cost

The closed cluster honours a key that had been revoked, since the ledger has no other. That key still cannot open the cluster.

## Wrong guesses

Refusing a key that the best disk lacks would leave an operator who has destroyed the older key unable to recover at all.
