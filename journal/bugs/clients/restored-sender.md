# K25: A restored sender was told settled for a payment that was never made

**Status:** open. A fix was tried and undone.

## How it showed

An independent test of the known bugs cloned a Rust program that held a `Sender`. Each copy paid an equal order. Both were told settled, and one was made.

## Cause

Both copies sent the same bytes under the same number, so the second was a retry to the ledger.

## The attempt that failed

`Sender::number` gave each payment a random id from the kernel, since the process's own generator is cloned with it. The second copy was then told of a conflict, and the case held.

But a program may read `seq()` after an unknown outcome, and repeat the payment with `Client::submit`. That repeat lacks the id, so a settled payment would be called a conflict, and might be paid again.
Leaving the id out if `seq()` was read first does not help that program. This takes only plain use, where the bug takes a cloned process, so the fix was undone.

It could work if the gateway took a bare number for the repeat of the same operation with an id. That must not hide a logbook's copy.

## Test

[`restored_sender_is_told_settled_for_a_payment_never_made.py`](../../../check/cases/restored_sender_is_told_settled_for_a_payment_never_made.py) is expected to fail.
