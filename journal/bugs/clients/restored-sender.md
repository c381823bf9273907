# K25: A restored sender was told settled for a payment that was never made

**Status:** fixed for transfers, links and holds.

## How it showed

An independent test of the known bugs cloned a Rust program that held a `Sender`. Each copy paid an equal order. Both were told settled, and one was made.

## Cause

Both copies sent the same bytes under the same number, so the second was a retry to the ledger.

## Fix

`Sender::number` gives each transfer, link and hold a random id from the kernel, since the process's own generator is cloned with it. The second copy is told of a conflict.

## What was tried or ruled out

This fix was once undone, in the belief that a repeat under the bare number would be called a conflict. That was wrong: `Operation::repeats` has always let such a repeat leave the id out.

Telling a repeat from a first attempt by its height or date cannot work, since a restored process has an old token and an old clock.
Two programs that both take "the next number" from the ledger still collide. The manual forbids that.

## Test

`check/cases/restored_sender_is_told_settled_for_a_payment_never_made.py`.

## Cost

Each such payment is 20 bytes longer, is searched for by its gateway, and takes a row in the ledger's table of ids. Its speed was not measured. A restored virtual machine is guarded only if its kernel draws new randomness, as it does under a generation counter.
