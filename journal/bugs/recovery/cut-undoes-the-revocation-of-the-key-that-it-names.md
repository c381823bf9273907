# A cut undoes the revocation of the key that it names

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. A leaked key had revoked itself. `recover --revoked --cut` dropped that request too, and the key paid after `open`.

## Cause

A key that `--revoked` named was never added to `revocations`.

## Fix

`recover` lists each named key before it gives its order, so `open` revokes it. The fingerprint comes from the best disk's state, or else from its log.

## Test

`check/cases/cut_undoes_the_revocation_of_the_key_that_it_names.py`.

## Cost

A key that is named by mistake is revoked too. A replica of 0.2.0 does not identify the keys in its state, so the operator must then still revoke the key.
