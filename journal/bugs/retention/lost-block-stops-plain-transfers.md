# K48: One lost block stopped every plain transfer

**Status:** fixed. An id without `since` still stalls once the ledger's table has forgotten an id.

## How it showed

An independent test of the operator's tools lost an old block on the only replica. Every `kestrel transfer` then ended as unknown.

## Cause

The command gives its payment a random id and no `since`, and no gateway could rule that id out. A `Sender` [now does the same](../clients/restored-sender.md).

## Fix

While the ledger's table has forgotten no id, it stands in for a missing block if the request has a number. Execution holds the batch back if the table forgets meanwhile.

## Test

`check/cases/one_lost_block_stops_every_plain_transfer.py`.
[`lost_block_stalls_an_id_without_since.py`](../../../check/cases/lost_block_stalls_an_id_without_since.py) shows that, and is expected to fail under the trial rules.

## Cost

Each such payment is searched for on disk, since the filters do not cover the block.
