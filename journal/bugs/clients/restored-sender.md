# K25: A restored sender was told settled for a payment that was never made

**Status:** fixed, unless the program takes the numbers itself.

## How it showed

An independent test of the known bugs cloned a Rust program that held a `Sender`. Each copy paid an equal order. Both were told settled, and one was made.

## Cause

Both copies sent the same bytes under the same number, so the second was a retry to the ledger.

## Fix

`Sender::number` gives a payment a random id from the kernel. The second copy is told of a conflict.

## What was tried or ruled out

The process's own generator is cloned with it. An id on every payment would break a program that saves `seq()` and repeats the payment with `Client::submit`: it would be told of a conflict, and might pay again. So a payment whose `seq()` is read before it is first sent has no id.

## Test

[`restored_sender_is_told_settled_for_a_payment_never_made.py`](../../../check/cases/restored_sender_is_told_settled_for_a_payment_never_made.py) and `a_senders_payment_is_repeated_by_a_number_that_was_saved_before_it_was_sent`.

## Cost

A sender's payments now have the [costs of ids](../../../docs/payment-ids.md), and show an id in the feed. A program that reads `seq()` only after sending, and repeats by it, is told of a conflict.

## What remains

Payments whose number was read first, and the operator's commands without ids, are as before. So is a machine whose kernel does not reseed its generator after a restore. The script's `--next-seq`, which takes the next number from the ledger, is not changed.
