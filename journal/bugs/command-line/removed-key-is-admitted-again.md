# A removed observer's key was admitted again

**Status:** fixed.

## How it showed

An independent test of the core gave a removed key to `observer add`, and the old machine served again.

## Cause

The command remembered only the keys that had voted. The ledger lists only the present observers.

## Fix

`observer remove` and `roster change --drop` note the key in `authority/dropped-replicas`. Admitting a replica needs that directory, and refuses those keys.

## Test

[`removed_observers_key_is_admitted_again.py`](../../../check/cases/removed_observers_key_is_admitted_again.py) fails on 0.2.0, and holds now.

## Cost

The ledger itself does not remember the keys, since its rosters are hashed and bounded. So a raw `set_roster` can still list one, and keys that 0.2.0 removed are not known.
