# On replicas of 0.2.0, `open` revokes the key that replaced a named one

**Status:** open.

## How it showed

An independent test of the fixes to recovery named a lost bearer key's file with `--revoked`, and made a replacement, which got the same id.

## Cause

Those replicas give no fingerprint, so the key with that id is taken for the listed one.

## Fix

None. Leaving it in force would also leave a leaked key that is truly back.

## Test

`check/cases/open_revokes_the_key_that_replaced_a_named_one.py` is expected to fail.

## Cost

None.
