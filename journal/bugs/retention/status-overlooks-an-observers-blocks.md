# `status` called blocks lost that an observer held

**Status:** fixed.

## How it showed

An independent test of the operator's tools recovered from one disk with a decayed block. `status` said that no replica held it, and advised a rise of the floor that deleted the observer's copy.

## Cause

Only present and released voters were counted as holders.

## Fix

A block is lost only if every observer says that it lacks it too. Otherwise `status` names the observer, and advises making it a voter.

Letting voters copy from observers was rejected. A copied block's certificate is not verified, and an observer is trusted less than a voter.

## Test

`check/cases/status_calls_blocks_lost_that_an_observer_holds.py`, which also follows the advice.

## Cost

While an observer is silent, no block counts as lost. `backup --accept-missing` still asks only the voters, and lists such a block as missing.
