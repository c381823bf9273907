# A search for an earlier release's payment counted as empty when its time was up

**Status:** partly fixed. Undated CSV still reads only down to a lost block.

## How it showed

An audit of the known issues found it. Over a line of 100 ms, or at a busy member, a copy of what 0.3.0 had paid was paid again.

## Cause

The feed was read in full only back to the file's making, and for half a second beyond. A slow page near a lost block counted as lost too, where it now only has its span halved.

## Fix

The search always reaches the file's earliest date, or for undated CSV the floor. If it cannot, a dated file is not sent. It records and skips clear spans as the connector does, with which it now shares that code.
Refusing at the half second was ruled out: every busy member would need `--late`, which it can give only 2,048 times. Refusing undated CSV at a lost block was tried, and so was passing up to three lost blocks. Both broke [`lost_block_stops_an_accounts_files`](../../../check/cases/lost_block_stops_an_accounts_files.py).

## Test

[`unfinished_search_for_an_old_payment_pays_again`](../../../check/cases/unfinished_search_for_an_old_payment_pays_again.py). What remains has no test. A first try found its original, since the span that has the lost block is read up to it, and one with 5,000 blocks between the two did not finish in eight minutes on busy cores.

## Cost

The first undated CSV reads the member's whole feed. Each later one does too if the member's programs pay with a currency under client 0, unless it has `--created`. A message without references reads back to its day.
