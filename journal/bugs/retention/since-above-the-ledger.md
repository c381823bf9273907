# K21: A `since` above the ledger hid a payment, or had it paid again

**Status:** fixed.

## How it showed

Independent tests sent a `since` a little above the ledger's height, such as a token from before a recovery. The repeat was paid, and a search found nothing.

## Cause

The gateway allowed 100,000 blocks for its own lag. The first attempt was then recorded below its own `since`, where no repeat looks.

## Fix

A gateway waits until `since` is final on it, and refuses one that a linearizable read does not reach.

It costs a wait or one linearizable read at a gateway that lags behind the sender.

## Test

[`since_above_the_ledger_pays_a_retained_id_again`](../../../check/cases/since_above_the_ledger_pays_a_retained_id_again.py), [`since_above_the_ledger_hides_a_payment`](../../../check/cases/since_above_the_ledger_hides_a_payment.py).
