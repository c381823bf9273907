# A restore forgot the dropped replicas' keys

**Status:** fixed if the old authority lies beside the old profile.

## How it showed

An independent test of the operator's tools removed an observer, restored a backup, and had the same key admitted again.

## Cause

The list of dropped keys is kept with the authority, and a restore makes a new one.

## Fix

`restore` copies the list.

## Test

`check/cases/removed_observers_key_is_admitted_after_a_restore.py`.

## Cost

None.
