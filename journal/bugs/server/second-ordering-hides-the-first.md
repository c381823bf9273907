# The second ordering of a batch hid the first, or reversed it

**Status:** fixed.

## How it showed

An independent test of the rules stopped a gateway that held batches of a transfer and a return. They were turned away as `draining`, which means that nothing was recorded, and their transfers had settled.
A test of the known bugs had one batch settle at 22:0, 21:1 and 22:2.

## Cause

A return whose payment is not found has its batch [ordered again](../../decisions/returns.md). The gateway took that batch for a new one, and reported only what became of it the last time.

## Fix

The batch now carries the answers of its last ordering. If the replica cannot take it again, those are its reply. A decision among them also stands if the key is revoked or the signature expires in between.
A batch is not ordered again if an undecided request lies before one that was recorded.

Deleting the second ordering was considered and not built. Under rules 2 the ledger refuses a return only if the gateway names its payment's stage. And a batch that accepts an offer and returns it would no longer be answered in one call.

## Test

[`drained_batch_with_a_return_has_paid.py`](../../../check/cases/drained_batch_with_a_return_has_paid.py), [`second_ordering_records_an_earlier_request_last.py`](../../../check/cases/second_ordering_records_an_earlier_request_last.py) and `a_second_ordering_neither_reverses_a_batch_nor_hides_a_decision`.

## Cost

Each batch at a gateway holds an empty list and a term more. The effect on speed was not measured.
