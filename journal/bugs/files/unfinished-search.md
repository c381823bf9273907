# A search for an earlier release's payment counted as empty when its time was up

**Status:** fixed. A payment in the lost block itself cannot be found.

## How it showed

An audit of the known issues found it. Over a line of 100 ms, or at a busy member, a copy of what 0.3.0 had paid was paid again.

## Cause

The feed was read in full only back to the file's making, and for half a second beyond. A slow page near a lost block counted as lost too, where it now only has its span halved.

## Fix

The search always reaches the file's earliest date, or for undated CSV the floor. If it cannot, a dated file is not sent. It records and skips clear spans as the connector does, with which it now shares that code.
Refusing at the half second was ruled out: every busy member would need `--late`, which it can give only 2,048 times. Undated CSV passes up to eight lost blocks, and is then asked for its date. It no longer reads the header at the start of each span, which may be lost too. A page of a feed with a `to_height` also failed for the member's next block beyond that, so every empty block below a lost one seemed lost. It now looks no further. Refusing it at the first lost block was tried, and broke [`lost_block_stops_an_accounts_files`](../../../check/cases/lost_block_stops_an_accounts_files.py).

## Test

[`unfinished_search_for_an_old_payment_pays_again`](../../../check/cases/unfinished_search_for_an_old_payment_pays_again.py). [`undated_copy_is_paid_again_below_a_lost_block`](../../../check/cases/undated_copy_is_paid_again_below_a_lost_block.py) has the original between two lost blocks. Its ledger is a restored one, whose log does not hold them too.

## Cost

The first undated CSV reads the member's whole feed. Each later one does too if the member's programs pay with a currency under client 0, unless it has `--created`. A message without references reads back to its day. Each lost block takes one deadline, and the first of a span two.
