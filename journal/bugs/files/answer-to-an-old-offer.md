# An answer with a wrong amount accepted an old offer

**Status:** fixed.

## How it showed

An independent test of the clients found it. An offer was still open when the floor passed its block, and a pacs.002 with another amount accepted it.

## Cause

The comparison was left out if the history lacked the offer.

## Fix

Such an answer is compared with the member's open offers, which are listed at most once in a run.

## Test

[`answer_with_a_wrong_amount_accepts_an_old_offer`](../../../check/cases/answer_with_a_wrong_amount_accepts_an_old_offer.py).
