# A like row was sent after the payment that it funded

**Status:** fixed.

## How it showed

An independent test of payment files found it. That payment was refused for funds, and its id was used up.

## Cause

Rows were sent in three rounds.

## Fix

The [claim](../../decisions/claims-of-files.md) replaced the rounds, and rows leave in the file's order.

## Test

[`like_row_is_sent_after_the_payment_that_it_funds`](../../../check/cases/like_row_is_sent_after_the_payment_that_it_funds.py).
