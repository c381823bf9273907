# A statement gave the next day the closed day's date

**Status:** fixed.

## How it showed

An independent test of payment files found it. Between a close and midnight, one date had two opening balances.

## Cause

An unfinished day was dated by the reader's clock.

## Fix

It has the ledger's date, or the day after the last close if that is later.

## Test

[`statement_gives_the_next_day_the_closed_days_date`](../../../check/cases/statement_gives_the_next_day_the_closed_days_date.py).
