# A cut by a lost key's file drops a sound key's payment

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. A recovery lost a revoked key, and a sound key got its id. At a second recovery the operator named the first key's file, and the sound key's payment was cut.

## Cause

`--revoked` took only the id from the file.

## Fix

It keeps the fingerprint too, and passes over the key if another has its id. The command that it prints names the file again.

## Test

`check/cases/cut_by_a_lost_keys_file_drops_a_sound_keys_payment.py`.

## Cost

None.
