# `--cut` by key settles a payment whose refusal was acknowledged

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. Release 0.2.0 does not have it.

## Cause

`copy_without` executes the later batches without the theft before them. A leaked key that empties an account, and the owner's next payment, is the ordinary form of a theft. The command says only that they "were kept". The reverse follows too: a payment funded by a cut one is "kept" and refused.

## Fix

A replica cuts by key only once it has executed the blocks that it copies. Each copied batch lists, in a new part of its annex, the requests that had not settled. The ledger records the same refusal for each that had one, and records nothing for the others. It heeds that part only in a block that a cut has made.

A payment that needed the money of a cut one cannot be kept, and the command now says so before the operator chooses.

## Test

`check/cases/cut_settles_a_payment_that_was_refused.py`, `a_cut_settles_nothing_that_had_not_settled_and_keeps_each_refusal` and `a_gateway_cannot_dictate_a_refusal`.

## Cost

A new part of the annex, under rules 3. A sound key's repeat of a request that is cut is lost with it, since the ledger cannot tell a repeat from a conflict.

## Wrong guesses

The first proposal was to leave the refused requests out. But a signature covers its whole batch, so the settled requests beside them would go too. The number would also be unused again, and a late copy could settle.
