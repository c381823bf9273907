# Changed tests: other tests

| Change | Verdict |
|---|---|
| The simulator's demand that a returning replica hold each final block that it signed (seeds 1076819, 1039319) | The old check was wrong: both seeds ran through Figure 8, where a leader lawfully replaces a block that a later one revives. **The first replacement excused too much; tightened** as the checker asked, so that the replica must have been seen to roll the block back before it was final. A block that is dropped, fetched again and then lost is still excused. |
| 3427454: two of the simulator's checks mended | It only tightens. |
| dcfd5ee, b92352b: `it_leaves_a_paused_replica_within_200_ms_and_warms_another_spare` | **Not as strict; restored.** The test was not wrong: the client had changed. b92352b put back the check for a single spare, but left the wait at 200 ms. It is 100 ms again, and passes. |
| 07c5c03: the fuzz target `response` | **Not as strict as it could be; tightened.** A receipt need not equal the recorded one, since anyone can hide a leg. But it compared only transfers, as a set, so a false hold id, lifetime or operator's command would have passed. Now the operation must be equal, save for hidden legs, in order. |
| 52965cd: `a_source_keeps_a_superseded_snapshot_while_it_is_being_read` drops later offers | Right. A fetcher may move on to a newer snapshot, and then shows nothing about the old. The test fails if the source ignores its lease. |
| 9b8b89b: the archive rig's clock | Right. A monotonic clock went back, which no real one does. No assertion moved. |
| 5d076af: retention keeps block 78, not 79 | Right. A gap is filled from its top, and only block 78 shows that nothing earlier is young enough. The assertion is still exact. |
| 9113fa6: the same tests in seconds | The rig's block times and the ages were scaled alike. Nothing else moved. |
| 26f0983: 39 snapshots, not 40 | Right. Ten minutes are 40 periods, and the genesis is the first one's snapshot. Still exact. |
| 64b66f1: the balance proof test opens an account | Stricter. It had left the tree's growth to chance. |
| 56e1a30, 990a454: expected heights and counts | They follow deliberate changes to refounding and to the schedule, and are still exact. |
