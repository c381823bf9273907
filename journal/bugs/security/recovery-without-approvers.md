# Replicas that lacked `approvers.toml` could be recovered without an order

**Status:** fixed.

## How it showed

A reading of the documents found it, and a script showed it. It took the file's loss on every replica, and every replica's key.

## Cause

The absence of a file meant that the ledger requires no approvals.

## Fix

A replica without the file goes by the approvers of its own state, and takes their order. A disk that slept through the end of approvals looks just the same, and [its recovery must not need the former approvers](../recovery/recovery-that-brings-approvals-back-stays-closed.md). So a replica that serves a ledger without approvers writes `no-approvers.toml`, with the height. That counts only above the height of the state that still has approvers, so an old copy does not undo approvals that began later.

The state's approvers are read once a second, and not for each call, since the caller may be a stranger.

## What was tried

Refusing the replica's own key with no such record made `recovery_that_brings_approvals_back_stays_closed.py` impossible to recover. Passing the approvers' own signed order from replica to replica would need no copying by hand, but must tell a replayed order from a later return of approvals, and was not built.

## Test

`check/cases/replicas_without_their_file_need_no_approvers.py`, and `only_a_later_end_of_approvals_lets_a_replica_without_its_file_obey_its_own_key`.

## Cost

After approvals have ended, an old or empty disk needs a copy of that file before a recovery. Whoever can write to every replica's directory can still write the file, as he can replace the program.
