# T3: a test gave a backup 10 s, and took the majority away

**Status:** fixed.

## How it showed

`churn::copies_and_backups_survive_the_death_of_their_sources_under_load` failed one run of seven in the audit, when its backup gave up after 10 s.

## Cause

The test empties three replicas, and kills or reboots the others in turn, so for a while no majority can serve. Nothing is promised an answer then, but each call of
the backup had the command's default of 10 s. Here the outage ended within a second of the last fault, and the failure did not recur by itself.

## Fix

Raising the deadline alone would let a backup hang for two minutes beside a sound cluster. So the test now keeps the clock itself. The backup has 10 s as before,
but only the time in which four replicas say that they serve counts. That is for the whole backup, where it was for each call. The faults and the load are the same.
No outage during a backup may last 10 s either, as the old deadline also demanded. In four runs on a busy machine the longest lasted 0.7 s.

## Test

Two experiments, on one round of the test. With four replicas down for 11 s, the old deadline failed and the new test passed. With a backup that did nothing for 20 s,
the new test failed. Without either, a backup used at most 3.2 s of its 10, on a busy machine.

## Cost

None.
