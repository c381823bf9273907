# A lost block of the operator's stops every search by reference

**Status:** open. A fix was tried and undone.

## How it showed

An independent test of the fixes let an old block with an issue decay on the only replica. A later payment, which 0.2.0 found by its reference, was `history_missing`.

## Cause

A search [first reads the operator's old blocks](funding-is-not-found-by-reference.md), and fails if one is missing.

## Fix

None stands.

## What was tried or ruled out

A search passed over the gap if it found any payment. A second test showed that it then left out a funding that the peers still held. A wrong answer is worse than none, so that was undone. A page would need a way to say that it is incomplete.

## Test

`check/cases/lost_block_of_the_operators_stops_every_search.py` is expected to fail. `search_omits_a_funding_that_the_peers_hold.py` guards the next attempt.

## Cost

None.
