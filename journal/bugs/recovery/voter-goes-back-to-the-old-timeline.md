# A voter goes back to the old timeline during a recovery

**Status:** fixed.

## How it showed

A sweep of the family `epochs`, seeds 360 to 1,559, found it. At `2d5012a2` seed 801 ended with "the term of 0 fell".

## Cause

The voters are 0, 2 and 4, in epoch 2, and replicas 0 and 2 lose their disks. Replica 0 starts from the founding roster, is given the order of a recovery, and enters its timeline.
It is then cut off from the other two. The observers have missed epoch 2, and give it only the first handover, by whose roster it is an observer itself.

Observers serve reads in the old timeline until the new one serves. A disk with no block followed any peer that served, so replica 0 went back.
The fix for seed 500,091 had barred only one of three reasons for following. The third, a peer in a later epoch, could do the same.

No payment could be lost in this way. Only a disk with no block went back, and it still counted as lost, so it was like one that had been emptied once more. It could only hold the recovery up.

## Fix

A replica goes to an earlier timeline only if it is a voter with a blank disk, and only after another voter. That one condition replaces the exception.

An exception for a voter that serves was considered. But an old roster may call an observer a voter, and a voter that has just lost its majority says for a moment that it serves.

## Test

`an_empty_disk_that_is_no_voter_follows_into_a_later_timeline_and_never_back`. Seed 801 passes too.

## Cost

An observer that has entered a timeline which is then abandoned must be emptied, even if it has pulled no block yet. That was already so once it had one.
