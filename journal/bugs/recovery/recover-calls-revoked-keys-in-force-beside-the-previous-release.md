# `recover` calls revoked keys in force beside release 0.2.0

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. In a cluster with one replica of 0.2.0, `recover` reported every listed key as in force again.

## Cause

That replica does not say how a key stands, and the command stated its doubt as a fact.

## Fix

`recover` and `open` then read the members' keys with the operator's key. If that fails, they say that they could not check.

## Test

`check/cases/recover_calls_revoked_keys_in_force_beside_the_previous_release.py`.

## Cost

One read for each listed key, beside release 0.2.0.

## Wrong guesses

Asking a newer replica instead is unsound, since it may lag.
