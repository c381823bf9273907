# `--cut` by key settles a payment whose refusal was acknowledged

**Status:** open.

## How it showed

An independent test of the fixes to recovery found it. Release 0.2.0 does not have it.

## Cause

`copy_without` executes the later batches without the theft before them. A leaked key that empties an account, and the owner's next payment, is the ordinary form of a theft. The command says only that they "were kept". The reverse follows too: a payment funded by a cut one is "kept" and refused.

## Fix

None has been tried. This is the proposal. Execute the original tail first, and copy only requests whose outcome stays the same, or at least leave out those that were refused and list every request whose outcome changes.

## Test

`check/cases/cut_settles_a_payment_that_was_refused.py`, which is expected to fail.
