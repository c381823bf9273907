# A released voter could not be promoted again

**Status:** fixed.

## How it showed

An independent test of the core tried to undo a shrink. `roster show` called the replicas ready, and `--promote` said that they did not answer.

## Cause

The command asked each promoted replica through a client, which neither knows a released voter nor uses one.

## Fix

A released voter is not asked, since it has kept a voter's addresses and links. It must still be ready, and the other voters still dial its peer port.

## Test

[`released_voter_cannot_be_promoted_again.py`](../../../check/cases/released_voter_cannot_be_promoted_again.py) fails on 0.2.0, and holds now.

## Cost

The command does not notice if its client port was blocked after the release.
