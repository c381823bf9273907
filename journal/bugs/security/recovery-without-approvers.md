# Replicas that lack `approvers.toml` can be recovered without an order

**Status:** open.

## How it showed

A reading of the documents found it, and a script now shows it. It takes the file's loss on every replica, and every replica's key.

## Cause

A replica without that file obeys its own key.

## Fix

None was made. A replica could refuse its own key while its state has approvers. But a disk that slept through the end of approvals looks just the same, and [its recovery must not need the former approvers](../recovery/recovery-that-brings-approvals-back-stays-closed.md).

A file that records the end of approvals would tell the two apart. Release 0.2.0 has written none, and whoever can delete one file can write the other. Only a check of the order by the members' clients would stop such a person.

## Test

`check/cases/replicas_without_their_file_need_no_approvers.py`, which is expected to fail.
