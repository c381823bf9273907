# A logbook called its own early close a conflict

**Status:** fixed.

## How it showed

An independent test of the fixes submitted a close with `ahead_of_utc` twice through Python's logbook.

## Cause

The ledger does not record that field, so the two operations differed.

## Fix

The client leaves the field out when it reads an operation.

## Test

`check/cases/logbook_calls_its_own_early_close_a_conflict.py`.
