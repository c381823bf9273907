# K22: An offer past retention could be made again as it ended

**Status:** fixed under rules 3. Rules 2 [end by themselves](../../decisions/end-of-rules-2.md).

## How it showed

A review of ids and offers found it by reading. [Demanding `since`](bare-id-paid-again.md) closed it for an id alone, but not for a repeat with an unused number or a later `since`.

## Cause

The offer's row guards its id while it is open, and its end does so once that is in the history. A repeat that was searched for before the end, and executed after it, met neither.

## Fix

An offer that was made below the floor enters its id in the ledger's table when it ends. That costs one row for each such offer.

## What was tried or ruled out

Entering the id only if the table lacks it would leave a gap, since a full table may forget the older row just after the end.

## Test

`the_id_of_an_offer_past_retention_is_remembered_from_its_end`, [`offer_is_made_again_as_it_ends`](../../../check/cases/offer_is_made_again_as_it_ends.py). That script repeats a bare id, and so never reaches this fix. The control of `numbered_offer_is_made_again_as_it_ends.py` does.
