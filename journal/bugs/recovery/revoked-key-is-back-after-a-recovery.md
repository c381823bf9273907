# A revoked key pays again after a recovery or a restore

**Status:** open.

## How it showed

A review of the known issues found it. The key was revoked through the API or from another directory, only lost disks show that, and the operator does not name it. Under approvals, a revoked key of the operator's comes back too.

## Cause

[Only the ledger knows such a revocation](revocations-are-known-only-to-the-ledger.md), and `open` opens the cluster to all members at once.

## Fix

None yet. The cluster could open to each member once that has confirmed its keys. The recovery's order could name the operator's revoked keys.

## Test

[`recover_misses_a_key_that_was_revoked_elsewhere`](../../../check/cases/recover_misses_a_key_that_was_revoked_elsewhere.py) and [`recovery_revives_an_operators_key_under_approvals`](../../../check/cases/recovery_revives_an_operators_key_under_approvals.py) are expected to fail.
