# A7: The admin port keeps a connection that has shown a revoked key

**Status:** fixed.

## How it showed

`SECURITY.md` says that a replica closes every connection that has shown a key, five seconds after it learns of that key's revocation. The check of 8904a52 opened 24 connections at the
client port and two at the admin port. The first 24 were closed after 5.0 to 5.1 s, and the two were not. Each call is checked anew, so the revoked key reads nothing on them.

## Cause

Only `close_after` in `crates/server/src/port/connection.rs` watches for a revocation. `Admin::serve` has nothing like it.

## Fix

The admin port closes each connection after a call that needs a key. So the console opens a new one for each of its polls.

## Test

`admin_port_keeps_a_revoked_keys_connection.py` in `check/cases`.
