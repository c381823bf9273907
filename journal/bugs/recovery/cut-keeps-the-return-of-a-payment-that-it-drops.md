# A cut keeps the return of a payment that it drops

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. A leaked key paid a stranger, who returned the payment. After `recover --cut` the payment was gone and the return had settled, so the payee had given back money that it never got.

## Cause

A copied return kept its gateway's evidence of the payment, and the ledger believed it.

## Fix

A payment can be lost in two ways. If the cut leaves it out, the replica that makes the copies marks its returns as refused with `unknown_payment`. If it is kept but no longer settles, only execution knows. The ledger then writes a row for it into the table of returns, and refuses its returns in the copies. `a_cut_keeps_a_return_only_with_its_payment` covers both, also for an offer.

## Test

`check/cases/cut_keeps_the_return_of_a_payment_that_it_drops.py`.

## Cost

One row for 90 days for each kept payment that fails in a copy. Copies exist only under rules 3.

## Wrong guesses

Refusing every return in a copy would be simpler, but would undo acknowledged returns of sound payments.
