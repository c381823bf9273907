# A return was paid before its date

**Status:** fixed.

## How it showed

An independent test of payment files found it. A pacs.004 for next week was paid at once, and so was a pain.001 whose offset put it on the next day.

## Cause

A return's own date was not read, and of a time only the first ten characters were.

## Fix

One function reads the dates of every transaction, its group and its message. A time with an offset is due at that instant. A file for later today now needs `--early`.

## Test

[`return_is_paid_before_its_settlement_date`](../../../check/cases/return_is_paid_before_its_settlement_date.py) and `a_time_is_due_at_its_instant`.
