# A message's date of settlement is taken to be a day in UTC

**Status:** open.

## How it showed

Independent tests with a bank's hub and against outside specifications found two effects.

1. From a close until midnight in UTC, a payee's pacs.008 has the closed day as its `IntrBkSttlmDt`, but the payment is in the next day's statement.
2. A bank east of Greenwich that writes its own date gets 422 for every instant payment, from its own midnight to that in UTC.

## Cause

`Incoming::transaction` writes the block's date, and `due_time` takes a bare date to begin in UTC.

## Fix

None yet. A message should get the later of the block's date and the day after the last close. An instant payment should not be held for its date, and other dates should be read in the offset of `CreDtTm`.

## Test

[`payment_after_the_close_has_the_closed_days_date`](../../../check/cases/payment_after_the_close_has_the_closed_days_date.py) and [`instant_payments_are_refused_after_local_midnight`](../../../check/cases/instant_payments_are_refused_after_local_midnight.py) are expected to fail.
