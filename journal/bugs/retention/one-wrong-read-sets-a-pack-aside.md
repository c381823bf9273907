# One wrong answer set a sound pack aside

**Status:** fixed.

## How it showed

An independent test of the operator's tools had a store answer one read with 404. `archive scrub` moved the only copy to `damaged/`.

## Cause

One read counted as proof of a loss. That was harmless until [the scrub began to set packs aside](scrub-leaves-a-decayed-pack.md).

## Fix

A copy is absent or damaged only if two reads say so. A store that is wrong twice in a row can still have a sound pack moved, and it must then be moved back by hand.

## Test

`check/cases/scrub_sets_a_sound_pack_aside_after_one_bad_read.py`.
