# Blocks that another pack held were called lost

**Status:** fixed.

## How it showed

An independent test of the operator's tools damaged one of two archivers' overlapping packs. An alarm froze the floor, while an audit read every block.

## Cause

[A fix](scrub-leaves-out-given-up-blocks.md) made the scrub visit spare packs too, and a lost pack was still taken to mean lost blocks.

## Fix

Only the heights that no other pack holds are fetched again or reported. The damaged pack is set aside.

## Test

`check/cases/blocks_that_another_pack_holds_are_called_lost.py`.

## Cost

A few listings for each lost pack.
