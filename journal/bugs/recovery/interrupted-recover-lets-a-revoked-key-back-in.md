# After an interrupted `recover`, `open` does not repeat a listed revocation

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it.

## Cause

Only the last lines of `recover --continue-from` write `lost-revocations`, after the wait for stragglers (up to 120 s, and it may time out). The dry run of step 4 does not, and `open` never reads `revocations`.

## Fix

The list named keys by id, which a new timeline can give to another key. So `recover` had to sort the entries at one exact moment, and an interruption also left a lost key's id listed for good.

An entry now holds the key's fingerprint: its public half, or a hash of a bearer key's hash. It stays true for ever, so nothing is removed and `lost-revocations` is gone. Each `open` compares the whole list with the ledger, and `recover` compares it with the best disk. `restore` copies it to the new directory.

## Test

`interrupted_recover_lets_a_revoked_key_back_in.py` and `interrupted_recover_leaves_a_lost_keys_id_listed.py` in `check/cases`.

## Cost

New fields in `Member`, `RecoverRequest` and `RecoverResponse`, and one read before each revocation. If the list has a member's key, `open` waits until a replica serves. A bearer key that is revoked through a replica of 0.2.0 is not listed, and the command says so.

## Wrong guesses

The hash that the ledger keeps cannot be shown, since it salts what the key signs. Reading the ledger with the operator's key would make every `open` need that key, so the question goes with the replica's own. The fingerprint alone is not enough: a member may register one public key under two ids, and revoke one.
