# A message's date of settlement is taken to be a day in UTC

**Status:** fixed.

## How it showed

Independent tests with a bank's hub and against outside specifications found two effects.

1. From a close until midnight in UTC, a payee's pacs.008 has the closed day as its `IntrBkSttlmDt`, but the payment is in the next day's statement.
2. A bank east of Greenwich that writes its own date gets 422 for every instant payment, from its own midnight to that in UTC.

## Cause

`Incoming::transaction` writes the block's date, and `due_time` takes a bare date to begin in UTC.

## Fix

A message, and the new `ValDt` of a statement's entry, have the later of the block's date and the day after the last close. An instant payment is not held for its date. Another `IntrBkSttlmDt` has come once it has begun in UTC or in the offset of `CreDtTm`, or once the ledger has closed the day before.

## Test

[`payment_after_the_close_has_the_closed_days_date`](../../../check/cases/payment_after_the_close_has_the_closed_days_date.py) and [`instant_payments_are_refused_after_local_midnight`](../../../check/cases/instant_payments_are_refused_after_local_midnight.py).

## Cost

A reader of the stream reads the business day once, and once more for each earlier day that it goes back to.
