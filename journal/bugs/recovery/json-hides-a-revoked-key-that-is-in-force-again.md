# `--json` hides a revoked key that is in force again

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. A script restored and opened a cluster with `--json`, and was never told that a revoked approver was back.

## Cause

`restore`, `recover` and `open` put those warnings only into their text.

## Fix

Their JSON has `revived_keys`, `revocations_error` or `observers_error` whenever the text has the warning.

## Test

`check/cases/json_hides_a_revoked_key_that_is_in_force_again.py`.

## Cost

None.
