# A lost block of the operator's stops every search by reference

**Status:** fixed.

## How it showed

An independent test of the fixes let an old block with an issue decay on the only replica. A later payment, which 0.2.0 found by its reference, was `history_missing`.

## Cause

A search [first reads the operator's old blocks](funding-is-not-found-by-reference.md), and fails if one is missing.

## Fix

A search by reference passes over retained blocks that every voter has said it lacks, and says so in `truncated_before`, as for [a lost pack](../retention/search-cannot-pass-a-lost-pack.md). If it finds nothing, it is still `history_missing`. A search by id or for one payer's payments never passes over them: `file send` looks for earlier copies so, and takes `truncated_before` to mean that retention has ended its duty.

## What was tried or ruled out

A search passed over the gap if it found any payment. A second test showed that it then left out a funding that the peers still held. A wrong answer is worse than none, so that was undone. A page would need a way to say that it is incomplete.

Take two histories that differ only in the reference of the lost issue: in one it is the reference that is sought. Release 0.2.0 indexed neither, so what is left of them differs only in hashes.
The whole answer is one entry in the first and two in the second. A replica cannot tell which, so only `history_missing` is right in both. The answer of 0.2.0 is wrong in the second.

A search could pass over the block for a member that the block does not mention. That would not help the member of this test, and has not been attempted.

## Test

`check/cases/lost_block_of_the_operators_stops_every_search.py` holds, and `search_omits_a_funding_that_the_peers_hold.py` shows that a gap which a peer can fill is not passed over.

## Cost

None.
