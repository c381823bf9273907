# A stale PIN locked the token

**Status:** fixed. A process that is killed during a login can still use a try unnoticed.

## How it showed

An independent test against the PKCS#11 standard found it. Three connectors that started together used all three tries, and so did three commands at a token that hides its count.

## Cause

Each process remembered a refusal only in its memory, and read the count without a lock.

## Fix

Processes lock the PIN's file during a login, and note a refusal by the file's inode and time, which say nothing of the PIN. A test of that fix showed that a process could end first, so it now waits up to 10 s for a login.
A note before the login was ruled out, since a kill would then bar the right PIN.

## Test

[`stale_pin_locks_the_token`](../../../check/cases/stale_pin_locks_the_token.py) and [`wrong_pin_is_tried_again_if_the_command_ends_during_the_login`](../../../check/cases/wrong_pin_is_tried_again_if_the_command_ends_during_the_login.py).

## Cost

Logins with one file take turns.
