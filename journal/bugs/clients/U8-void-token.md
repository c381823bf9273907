# U8: a client that stayed open through a recovery could not read

**Status:** fixed.

## How it showed

After `kestrel recover`, a Python client's default reads raised `Invalid`, "no replica has reached that height", until the new ledger passed the old one. The Rust client followed the same rule.

## Cause

The runbook says that tokens above the kept height are void. But a session's token only ever rose, and the application had no way to drop it but a new client.

## Fix

In both clients, a session read that is refused as invalid is made again, linearizably. If the ledger is below the token, the token is lowered to the ledger's height. The session then includes all that the
recovery kept. A void token that the application names itself is still refused.

## Test

`a_session_that_stays_open_through_a_recovery_reads_on` in `crates/cli/tests/operating/after_recovery.rs`, and `check/cases/session_keeps_a_void_token.py`.

## Cost

A client's `token` can go down, after a recovery only. A malformed session read is sent twice.
