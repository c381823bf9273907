# A mistimed call outlasted its deadline

**Status:** fixed.

## How it showed

An independent test of the fixes stalled the cluster just after a payment was mistimed.

## Cause

The read of the ledger's date had a whole deadline of its own in Python, and the second attempt had one in Rust.

## Fix

Each gets only the time that is left. The Rust client may still send the payment for 7.5 s after it has called the outcome unknown.

Concurrent Rust calls that are dated again can change their order. That was listed with this bug, but breaks no promise: `Submitter::submit` says that a retry may let one call overtake another.

## Test

`check/cases/mistimed_call_outlasts_its_deadline.py` and `redated_rust_call_outlasts_its_deadline.py`.
