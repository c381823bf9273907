# One member can push the others' history off the replicas

**Status:** open.

## How it showed

The manual lists it, and a script now shows it. It takes a retention by size that is less than the members' limits allow them to write. The archive keeps every block.

## Cause

A block may leave the replicas once it is past either the bound on age or that on size.

## Fix

None was made. A least age would override `--keep-mib` and `storage.retention_mib`, which 0.2.0 documents as bounds by themselves. The same member would then fill the disks that were sized by them, and stop everyone's payments. [Limits that fit the retention](../../../docs/limits.md#choosing-them) prevent both.

## What was tried

The archiver was made to keep every block for an hour. The script then held, with 2.2 MB of history under a bound of 1 MiB. The change was left out, since it breaks that bound.

## Test

`check/cases/one_member_pushes_out_the_others_history.py`, which is expected to fail.
