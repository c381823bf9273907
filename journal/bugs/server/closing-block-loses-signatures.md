# No receipt from a block that closed a day had its signature

**Status:** fixed.

## How it showed

An independent test of the Rust client and of receipts found that `verify --signed-by` called the receipts of such a block invalid.

## Cause

The place of a signature's leaf was counted back from the end of the tree, without the leaf of the day. The proof then failed its own check, and was left out.

## Fix

The count allows for that leaf. The trees were right, so the receipts of old blocks are mended too.

## Test

[`closing_block_loses_its_receipts_signatures.py`](../../../check/cases/closing_block_loses_its_receipts_signatures.py) fails on 0.2.0, and holds now.

## Cost

There is none.
