# An observer closes again while the cluster serves

**Status:** open.

## How it showed

An independent test of the fixes to recovery found it. Release 0.2.0 does not have it.

## Cause

`follow_voters` closes the observer if any voter is closed and fewer than a quorum are open and serving. One voter left closed, and as many crashes as the cluster tolerates, are enough. The closed voter still votes, so payments settle.

## Fix

None has been tried. This is the proposal. Once an observer has seen most voters open in this timeline, let only a voter that *becomes* closed close it again.

## Test

`check/cases/observer_closes_again_while_the_cluster_serves.py`, which is expected to fail.
