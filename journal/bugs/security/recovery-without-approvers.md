# Replicas that lack `approvers.toml` can be recovered without an order

**Status:** open.

## How it showed

A reading of the documents found it, and a script now shows it. It takes the file's loss on every replica, and every replica's key.

## Cause

A replica without that file obeys its own key.

## Fix

None was made. A replica could refuse its own key while its state has approvers. But a disk that slept through the end of approvals looks just the same, and [its recovery must not need the former approvers](../recovery/recovery-that-brings-approvals-back-stays-closed.md).

A file that records the end of approvals would tell the two apart. Release 0.2.0 has written none, and whoever can delete one file can write the other. Only a check of the order by the members' clients would stop such a person.

## What was tried

A replica was made to refuse its own key while its state had approvers. The script then held, but `recovery_that_brings_approvals_back_stays_closed.py` could no longer recover. The change was left out.

## Test

`check/cases/replicas_without_their_file_need_no_approvers.py`, which is expected to fail.
