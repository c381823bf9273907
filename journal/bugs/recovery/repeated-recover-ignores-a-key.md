# A repeated `recover` ignored `--revoked`

**Status:** fixed.

## How it showed

An independent test of the operator's tools repeated step 5 of a recovery with a key that a member had named since. The command exited with 0, and the key paid after `open`.

## Cause

Named keys were listed only by the run that began the new timeline.

## Fix

With `--continue-from`, a run that finds nothing to recover fails if a named key is in force and is not listed. It says how to revoke that key. Replicas of 0.2.0 do not say which keys are in force, so it cannot fail there.

A first fix listed such keys. An independent test of it had `open` revoke a sound key that had got a lost one's id since the first run: see `repeated_recover_revokes_the_replacement_key.py` and `key_named_after_its_replacement_revokes_that.py`.

The check at first compared only ids, and so passed a key whose namesake was listed: `repeated_recover_ignores_a_key_with_a_listed_id.py`.

## Test

`check/cases/repeated_recover_ignores_a_revoked_key.py`.

## Cost

None.
