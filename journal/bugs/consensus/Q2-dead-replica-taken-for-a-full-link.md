# Q2: A dead replica and long round trips were taken for a full link

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-link-windows.md) of the fix for [H7](H7-full-links.md) found this in the timed simulation. With one replica dead and all round trips at 270 ms or more, the ledger carried about 400 transfers a second, and did not recover.
Before that fix it carried 60,000. At 250 ms it held.

## Cause

The link to a dead replica is late for ever, and the limit on a heartbeat's answer left out the round trip. So the leader kept taking its own pace for the link's rate.

## Fix

Only a late link that delivers gives a measurement, and a heartbeat is allowed its round trip.

## Test

`a_dead_replica_and_long_round_trips_are_not_taken_for_a_full_link`, among the scenarios.
