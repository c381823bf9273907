# `roster change --drop` said to erase the only copy of the history

**Status:** fixed.

## How it showed

An independent test of the core replaced three stopped voters in turn while the newcomers were still copying. Each command said to erase the disk, and over 1,400 blocks were lost.

## Cause

The history was checked only before a released replica was dropped. An emptied voter, which reports no missing block, counted as whole.

## Fix

Advice to erase needs a majority of voters that each answer a linearizable read and then report a whole history. A voter is dropped only if one that stays has shown that, or with `--accept-missing`.

## Test

[`drop_says_to_erase_the_only_copy_of_the_history.py`](../../../check/cases/drop_says_to_erase_the_only_copy_of_the_history.py) fails on 0.2.0, and holds now.

## Cost

Each check waits up to four seconds for a voter that is down.
