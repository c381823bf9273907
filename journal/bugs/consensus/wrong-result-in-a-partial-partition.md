# A wrong result during a partial partition stalled the ledger

**Status:** fixed.

## How it showed

[Fault seed 2192803](../../reviews/new-seeds-of-release-0-2.md#the-failures) stalled 0.2.0 for over 15 s, and a unit test showed the likely cause.

## Cause

The leader reached a bare majority, and one of those had computed another result. No certificate could form, so nobody learned who was wrong. The leader stayed, since it was in touch with a majority.

## Fix

Heartbeats already carry each replica's open vote. If too few followers are left once those with another result are set aside, the leader hands over to the follower that is in touch with the most peers.
It does so only if those are more than its own, so the lead cannot circle. Where no follower is better connected, only the judgement of fitness moves the lead, as before.

## Test

`a_wrong_result_during_a_partial_partition_does_not_stall_the_ledger` was expected to fail, and passes unchanged.

## Cost

At each heartbeat, the leader hashes up to six headers. That was not measured.
