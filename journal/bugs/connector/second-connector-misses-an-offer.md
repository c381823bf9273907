# A second connector refused the answer to an offer

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. A hub read an offer at one connector and answered through another. About half of the answers got 422, and where two banks had used the `TxId`, the older offer was accepted.

## Cause

The lookups read at the process's own session, which knew nothing of what the other connector had shown.

## Fix

[The one lookup](../../decisions/naming-a-payment.md) passes a barrier before it says that there is no payment, and always when no payer is named. Concurrent messages share one barrier. A paying account that is not found is read again in the same way.

## Test

[`second_connector_refuses_the_answer_to_an_offer`](../../../check/cases/second_connector_refuses_the_answer_to_an_offer.py).

## Cost

An answer or a return that names no payer takes one more trip through the log.
