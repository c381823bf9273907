# After an interrupted `recover`, `open` does not repeat a listed revocation

**Status:** open.

## How it showed

An independent test of the fixes to recovery found it.

## Cause

Only the last lines of `recover --continue-from` write `lost-revocations`, after the wait for stragglers (up to 120 s, and it may time out). The dry run of step 4 does not, and `open` never reads `revocations`.

## Fix

None has been tried. This is the proposal. Write the candidates to `lost-revocations` before the replicas are told. `open` already filters by what is in force.

## Test

`check/cases/interrupted_recover_lets_a_revoked_key_back_in.py`, which is expected to fail.
