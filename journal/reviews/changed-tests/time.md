# The paused leader, and the lone fast clock

The independent check read each of the first six changes against the old test, and agrees with these rows.

| Test | Change |
|---|---|
| `with_any_replicas_down_the_worst_site_is_within_10_ms_of_its_floor` | Its floor now counts the round trip to the nearest peer, at the gateway of a leader with just four replicas up. [That raises it](../../decisions/asking-the-date.md#the-cost) by 3 to 43 ms in those 35 sets, and in no other. The 10 ms and the load are unchanged. |
| The oracle of elapsed time, for a refuted pause | Stricter. It excused every pause of a process once any other machine had ever been paused. Now a peer that is heard before a majority has answered must have lost over half a second since the two last spoke. |
| The same, for a wall clock | Looser, by a new row of the guarantees. It applies once a wall clock has fallen half a second behind, while fewer than two peers are in touch. It excuses that much of the current block, and the time that follows for as long again, up to 5 s. So it allows up to twice a short step, which the row does not. `with_too_few_peers_a_wall_clock_that_is_set_back_makes_holds_late_by_a_few_seconds_at_most` holds the replica to the row. It excuses no early hold. |
| `a_paused_leader_of_distant_sites_dates_no_batch_of_its_busy_gateway` | It was expected to fail, and now holds. Its twin without a pause must order the batch. |
| `fast_clock_without_witnesses_ends_a_hold_early.py` | It was expected to fail, and now holds. |
| The tests of a link's greeting | It names wire versions 5 and 6. |
| The oracle of upgrades | A machine that is restored with its memory now runs the release that it ran at the snapshot. In `restored-memory` 17 it had been rolled back in between, and the oracle blamed the newer process for rules that the older release lacks. |
| The list of failing seeds | The question for the date redraws them. `fast-clock` 75 and 118 replace 1 and 37: in each, a sound replica restarts some seconds after another's clock began to gain. `restored-memory` 42 and 125 no longer fail, which is no fix. |
