# J10: The spared blocks grow far beyond the history

**Status:** fixed.

## How it showed

One real replica ran with `retention_mib` at 2 and a snapshot every three blocks, while its blocks slowly got smaller. The history stayed at 2.3 MB. The files `builds-blocks-*` took 8.4 MB after 100 s, and were still growing.
The documents promised about a third of the history. Only the reserve of free space ends the growth, and a quota may come first.

## Cause

The fix of [W11](W11-rollback-past-a-snapshot.md) spares blocks until the floor passes the next waypoint. But `waypoints::surplus` measures from the floor, so a waypoint that the floor has nearly reached looks the most crowded.
It is the one that goes whenever there are five. There are five each time while the history spans ever more heights, as when blocks get smaller under a limit on size, or more frequent under a limit on age.
The floor then never passes one. In a model of this rule, a growth of 1% in each retention period was enough.

## Fix

`thin_waypoints` measures from the state that the spared blocks follow, and leaves that state out of the count even if it is at the floor.
With that change the same run spared 1.1 MB at most. The bound is then about half of the kept heights, and not a third.

## Test

`spared_blocks_stay_smaller_than_the_history_while_it_spans_ever_more_heights` in `crates/node/tests/workers/builds.rs`.
