# An id with an unused number is paid again past retention

**Status:** open. Its cases are expected to fail.

## How it showed

Independent tests of payment ids paid an id, with no number or under one, and sent it past retention with another number and no `since`. It was paid again, even when that very request had been told of the first payment before. Release 0.2.0 does the same.

## Cause

A request with a number [need not name `since`](bare-id-paid-again.md), because its number is taken to guard it. But a request whose id is already used leaves its number unused.

## Fix

None is made yet. Using up the number of a repeated id changes execution, so it needs rules 3, and it would not stop a number that is first sent past retention.
Demanding `since` beside every number would stop both, but would refuse the command line of 0.2.0.

A sender that gives `since` is safe.

## Test

[`id_that_gains_a_number_is_paid_again`](../../../check/cases/id_that_gains_a_number_is_paid_again.py), [`id_under_a_second_number_is_paid_again`](../../../check/cases/id_under_a_second_number_is_paid_again.py).
