# A lost block of the operator's stopped every search by reference

**Status:** fixed for searches that find a payment.

## How it showed

An independent test of the fixes let an old block with an issue decay on the only replica. A later payment, which 0.2.0 found by its reference, was `history_missing`.

## Cause

A search [first reads the operator's old blocks](funding-is-not-found-by-reference.md), and failed if one was missing.

## Fix

It passes over a gap that the indexes rule out. As with an id, only a search that finds nothing fails for it, and only if the gap may mention its reader.

## Test

`check/cases/lost_block_of_the_operators_stops_every_search.py`.
[`lost_block_of_the_operators_spoils_a_search.py`](../../../check/cases/lost_block_of_the_operators_spoils_a_search.py) shows both costs, and is expected to fail.

## Cost

A funding in the lost block is left out if another payment has the same reference, as 0.2.0 left out every funding. An empty answer still needs that block.
