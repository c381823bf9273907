# Signed payments stopped while the ledger's date was ahead

**Status:** fixed.

## How it showed

An independent test of the clients ran the replicas' clocks an hour fast for one payment. With right clocks and signatures of a day, every payment with an id was then mistimed.

## Cause

The clients dated payments by their own clock alone.

## Fix

After `mistimed`, a client reads the newest header, checks its certificate, and dates no payment before it. If that date is ahead of its clock, it sends the call once more.

A gateway's word for the date would not do, and neither would a late retry. A stolen gateway could call a settled payment mistimed, and keep the second copy until the id is forgotten.
The ledger refuses that copy unless it is dated over 15 s after the first one's block, so a call is dated anew only in its first 7 s.

Rust's `Submitter` uses a date that other calls have learned, but learns none itself. The examples in other languages still go by their clock.

## Test

[`signed_payments_stop_while_the_date_is_ahead.py`](../../../check/cases/signed_payments_stop_while_the_date_is_ahead.py).

## Cost

While the date is ahead, a call takes two more round trips whenever the learned date has grown stale. Rust keeps a copy of each signed payment until it is answered. Neither was measured.
