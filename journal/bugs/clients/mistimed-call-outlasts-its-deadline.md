# A mistimed Python call outlasted its deadline

**Status:** fixed.

## How it showed

An independent test of the fixes stalled the cluster just after a payment was mistimed.

## Cause

The read of the ledger's date had a whole deadline of its own.

## Fix

It gets only the time that is left. In Rust the second attempt still has its own deadline, which can begin up to 7.5 s late.

## Test

`check/cases/mistimed_call_outlasts_its_deadline.py`.
