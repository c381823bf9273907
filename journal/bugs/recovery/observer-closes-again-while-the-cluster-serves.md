# An observer closes again while the cluster serves

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. Release 0.2.0 does not have it.

## Cause

`follow_voters` closes the observer if any voter is closed and fewer than a quorum are open and serving. One voter left closed, and as many crashes as the cluster tolerates, are enough. The closed voter still votes, so payments settle.

## Fix

`recover` closes every voter. So one voter that serves members in the closed one's timeline shows that the operator has opened the cluster, and the observer then stays open.

## Test

`check/cases/observer_closes_again_while_the_cluster_serves.py`.

## Cost

None.

## Wrong guesses

Remembering that most voters were once open would fail after the observer's restart.
