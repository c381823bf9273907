# Tests that changed with the fixes to stalls, and two oracles that are strict again

**Summary:** Two cases waited for the very bug that they show, and two tests pin the wire version. Two excuses of the simulator are narrower.

| Test | Change | Why it is as strict |
|---|---|---|
| `majority_lost_before_the_next_seal_strands_a_peer.py` | It waited until the full replica had deleted its blocks. It now waits until that replica serves, and gives it five seconds to delete them. The payment gets 90 s instead of 30. | The stall never ends, and the case fails without the fix. `majority_lost_after_a_snapshot_did_not_fit_strands_a_peer.py` keeps the old wait and limit, and is expected to fail. |
| `replica_that_missed_a_rollback_at_the_end_of_rules_2_diverges.py` | It no longer restarts the observer by hand. | That came only after the bug had been found. |
| `a_replica_that_has_just_started_believes_no_observer` | It was expected to fail. It now demands that an observer is believed at once, but only under rules that it can run. | The old form asked for a wait, which was one way to get that. |
| `a_full_disk_is_freed_without_a_new_seal` | The job has two heights, and the second is the highest. | It also shows that the second is not used before a snapshot has failed. |
| The simulator's reasons for a stop | A replica that miscomputes may also stop with `Fatal::Replay`. | It is the same divergence, at the block that ends rules 2. A sound replica may stop with neither. |
| Two tests in `crates/server/src/peers/tests.rs` | They pin wire version 7 instead of 6. | Versions 5 and 6 are still spoken, as the cases with releases 0.3.0 and 0.4.0 show. |

## Oracles that had become weaker

| Oracle | Was | Is |
|---|---|---|
| A new leader's count while the date is ahead | It [demanded at most 10 s](late-holds.md). | It demands 10 s more than the time for which that leader has heard a majority of agreeing clocks, by its own status. The first second after a block is not sampled. |
| `check_history` | [An observer's proof excused a voter](proofs-from-observers.md). | It excuses only an observer. |
| The mark `PaymentIdInAGap` | It had been deleted. | It [was back already](resolving-by-block.md). |

Neither change draws a number or sends an event, so no run takes another course.
