# A repeated `recover` ignored `--revoked`

**Status:** fixed.

## How it showed

An independent test of the operator's tools repeated step 5 of a recovery with a key that a member had named since. The command exited with 0, and the key paid after `open`.

## Cause

Named keys were listed only by the run that began the new timeline.

## Fix

With `--continue-from`, a run that finds nothing to recover lists them too.

## Test

`check/cases/repeated_recover_ignores_a_revoked_key.py`.

## Cost

None.
