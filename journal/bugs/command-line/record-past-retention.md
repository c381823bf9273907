# An unfinished payment past retention barred equal ones for good

**Status:** fixed.

## How it showed

An independent test of the clients and files followed the advice to finish such a payment. It was too old, and its record stayed.

## Cause

Only a decision or a retirement ended a record.

## Fix

`too old` ends it too, since no repeat can show more.

## Test

`check/cases/unanswered_payment_past_retention_bars_equal_ones_for_good.py`.

## Cost

The next equal command pays, so the user must heed that answer.
