# One absent token crashed the key of another

**Status:** fixed.

## How it showed

An independent test against the PKCS#11 standard found it. All of 12 programs with two keys died by a signal.

## Cause

A key that failed called `C_Finalize` under its own lock alone.

## Fix

A process has one context for each module. Calls share a lock that a restart of the module takes alone, and a key forgets a session from before the restart. A module that somebody else has initialized is never finalized.
Never restarting was ruled out, since some modules look for their tokens only then.

## Test

[`one_absent_token_breaks_another_key`](../../../check/cases/one_absent_token_breaks_another_key.py).

## Cost

While one token is absent, the module's other keys log in again every 5 s.
