# `recover` was refused both ways once approvals were off

**Status:** fixed.

## How it showed

An independent test of the guards turned approvals off, and then lost a majority of the disks. The command demanded an order, and the replicas refused any.

## Cause

The command believed the `approvers.toml` that `init` had left in the operator's copy of each replica's directory.

## Fix

`recover` and `open` sign with the replicas' keys if they have them, and the replicas say whether an order is needed. An `open` that they all refuse leaves the operator's copies closed.

## Test

`check/cases/recover_is_refused_once_approvals_are_off.py`.

## Cost

None.
