# `open` revokes a sound key that has the id of a lost one

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. Release 0.2.0 does not have it.

## Cause

`revocations` lists CLUSTER MEMBER:KEY for ever. A recovery loses the addition and the revocation of 1:2, the next key is 1:2 again, and every later `recover --continue-from` (`list_lost_revocations`) puts it in `lost-revocations`. `uncertified()` also adds it to --revoked: in a separate run, the printed command had `--revoked 1:2 --cut` and lost an acknowledged payment of the sound key, which 0.2.0 keeps. A restore of a later backup revokes it too (run once).

## Fix

At first `recover` struck from the list each id that the recovered ledger lacked, but an interrupted run left the id there. The list now holds [each key's fingerprint](interrupted-recover-lets-a-revoked-key-back-in.md).

## Test

`check/cases/open_revokes_a_new_key_that_has_a_lost_keys_id.py`.
