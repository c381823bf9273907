# U4: an open logbook paid nothing while one replica was down

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-edge.md) of the fix for [W3](W3-two-holders.md) stopped the only replica that kept the block of a logbook's last binding. The logbook paid nothing meanwhile. Both clients had this fault.

## Cause

Every payment looked that binding up in the history, to see whether a recovery had lost it, and got `history_missing`.

## Fix

`GetClient` now gives the name of the cluster's timeline, from the replica's memory. While that stays the same nothing has been lost, and the logbook reads no history.
An opening sends the claim, the oldest of its requests, only if no binding vouches for the file.

| Option that lost | |
|---|---|
| Taking `history_missing` for `too_old` | After a recovery the number may be the other copy's, and a replica that is being rebuilt gives that answer too. |
| The timeline's tag in a feed's cursor | Two timelines share it once in 4,095, and each look would take one of the member's streams. |

## Test

`check/cases/idle_logbook_stalls_while_a_keeper_is_down.py`.

## Cost

`GetClientResponse` has one more field.

## What remains

An *opening* still needs the history of its last bindings. If only replicas that are down keep those, it ends as not yet known, as any retry of that age does.
