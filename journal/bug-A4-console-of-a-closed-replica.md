# A4: A closed replica showed its console's overview to a revoked key

## How it showed

A key of the operator's was revoked, and a recovery lost the revocation. While the replicas were [closed](bug-S3-lost-revocations.md) to all but another key,
the admin port answered `/console/overview` to the revoked one. The overview holds the replicas' status, and no account or payment. The log and `GetStatus` were refused, as they should be.

## Cause

`only_the_operator` in `crates/server/src/admin/console.rs` checks the key against the ledger, and does not ask the gate.

## Fix

Not yet fixed. It needs that one check.

## Test

`closed_console_honours_a_revoked_key.py` in `check/cases` is expected to fail.
