# L4: Clocks that were ahead for some seconds deleted the history

**Status:** fixed.

[Elapsed time](../../decisions/elapsed-time.md) and [one floor as ledger state](../../decisions/one-floor.md) replaced the mechanisms below, which closed what this page calls open.

## How it showed

A majority of the clocks was a year ahead for a few seconds. Every replica deleted a history that was a minute old under `retention_days = 30`. The ledger's time then
stood still, so no hold would have expired for a year.

## Cause

Where the wall clocks contradicted the time that a replica had carried forward, the clocks won at once. Retention counted ages from the newest block's time.

## Fix

- A step of the wall clocks is believed only once it has lasted for as long as it is large, or for a day. Until then the replicas go on by their monotonic clocks, so
  the holds that exist keep their lifetimes, which slewing would have shortened. With three wrong clocks at most there is no contradiction, and nothing has changed.
  A replica whose own time is in doubt still follows at once: one that was suspended, or whose time lies before the last block.
- If the ledger's time is ahead all the same, it does not stand still. Each leader carries it on from the first final block of its term, at nine tenths of the rate of its
  monotonic clock. So no block is further ahead of the true time than the one before it, and no hold expires early. An error is made up in ten times its size at most.
- Retention has a clock of its own, which is kept in the file `history-clock`. It goes on only while the replica runs, at twice the rate of the monotonic clock at most, and never passes the wall clock.
  That guards the history even if the ledger's time does jump. A replica without that file takes a peer's clock ([with one exception](B2-one-peers-clock-ages-history.md)), or else begins at its oldest block, but never above a gap.
  At first the clock began anew at each start, from the last block's time, so a second start with wrong clocks still deleted.
  Then it began at the very first block, which a new cluster may stamp before it knows the time. It stayed in 1970, and nothing ever aged. It now passes over such blocks
  (`a_first_block_from_before_the_time_was_known_does_not_stop_retention`). If a cluster is created with clocks that are a month behind, retention by age is still a month late at first.
  That search at first went on across a gap, so it could begin at a block from after a jump, and age the blocks that then filled the gap. It now ends at the first gap
  (`the_clock_does_not_begin_above_a_gap_that_follows_the_first_stamps`).

## Test

In `crates/replica/src/ledger_time/tests.rs`: `clocks_that_are_all_wrong_for_a_while_move_neither_the_time_nor_a_hold`,
`holds_expire_and_never_early_while_the_time_is_ahead_of_the_clocks` and `a_leader_that_returns_does_not_cut_a_hold_short_while_the_time_is_ahead`. In `crates/node/tests/workers`: all of `ages::`,
`a_rebuilt_replica_takes_the_retention_clock_of_its_peers`, `a_rebuilt_replica_does_not_age_a_piece_by_the_blocks_above_it` and
`a_ledger_whose_time_is_ahead_of_the_clock_ages_no_history_at_a_start_or_later`.

## Cost

If all replicas started with clocks that were behind, the ledger's time follows their correction only after as long as they were off, a day at most, or after a
restart of all. A replica whose clock is behind, or that was down, keeps more history than its setting for a while.
So does a restored cluster, by up to a half. Setting the clocks ahead no longer makes retention delete, and a life of under a minute may not count. There is one more small file,
written once a minute, and archive workers have two more kinds of message.

While the ledger's time is ahead, holds last a ninth longer. A new leader does not count the time since the last block, so an outage, or the idle time before an election, adds to that.
The times that members are shown stay wrong for up to ten times as long as if the ledger's time stood still.

## Review

All replicas started with clocks 20 s behind, which were then set right. A hold that was made during the wait expired 20 s early, when the step was believed. Now a hold counts from the
later of the two times (`a_hold_that_is_made_after_the_clocks_were_set_right_outlasts_the_step`). The price is that one which is made while most clocks are ahead lasts longer by their
error, unless its member releases it. So an error of over a day is not counted for its first ten minutes. If such a step was a correction, a hold that was made in those
minutes [can still expire early](#holds-after-a-correction).

## Retention under clocks that are ahead

This part is closed: [no clock deletes history](../../decisions/one-floor.md) any more.

The retention clock made up any lag behind the wall clock at twice the true rate, also one that a step had caused. With a retention of 10 s, a block went after 6 s once the ledger's time had followed the step.

No time passes in a step, whether it sets the clocks right or wrong. So the retention clock now makes up only the lag that it would have without steps, and otherwise runs at the true rate.
It keeps the least difference between the time that most replicas agree on and the monotonic clock that the process has seen. That can only keep a block longer. The test is
`clocks_that_step_ahead_take_no_block_early_from_a_replica_that_keeps_running`.

The cost is a lag that stays until the replica restarts: after most clocks were behind and are set right, and after its machine was suspended.
The replica keeps up to that much more history. `retention_mib` is not affected.

**A review** of this fix, and of the limit of the agreed time ([Q6](Q6-clock-behind-ages-new-blocks.md)), found no way in which either deletes a block earlier, overflows or panics. It found one new bug.
The difference was at first taken from the replica's own wall clock, when the archive's thread came to the reading. So one clock that was behind for a moment, or one stall of that thread, left a lag for the life of the process.
A machine that boots with its clock behind never made up a downtime, and each boot added to the history for good. The replica now takes the difference from the agreed time, which no minority of clocks can lower, and sends it with the reading.
`one_clock_that_is_behind_at_a_start_does_not_stop_a_downtime_from_being_made_up` and `an_archive_that_has_stalled_makes_up_for_it` failed before that, and
`a_step_of_all_clocks_is_not_made_up_once_it_is_believed` checks the fix itself from the replica to the history. The six expected failures of this page's next paragraphs and of Q6 fail for the reasons given.

**A second review**, of that repair, found nothing. On real processes, one replica of five, and then all of three, were killed for 70 s. By the file `history-clock`, the lag fell by a second each second, and was gone at the first save after that.
The same pauses by SIGSTOP left no lag at all. Wrong clocks were tried only in the tests above.

**A restart still takes blocks early.** A start under clocks that are ahead finds the same disk and the same clocks as a start after a downtime. The block then went after 7 of its 10 s, and the limit is half of the retention.
We tried a retention clock that never runs faster than the monotonic one. It kept every block in that test. But it makes up no downtime, so every outage adds to the history for good, and eleven existing tests failed, among them
`retention_follows_no_jump_ahead_and_makes_up_for_a_downtime` and `a_retention_that_is_set_late_frees_a_full_disk_by_the_stored_clock_alone`. It was undone.
`clocks_that_are_ahead_take_no_block_early_from_a_replica_that_restarts` is expected to fail.

## Holds after a correction

All replicas started with clocks that were two days behind. The clocks were set right, and a day later the step was believed. That cut short every hold whose `holds_from` had not counted the step:

| The hold was made | Lifetime | It lasted |
|---|---|---|
| 60 s after the correction | 80,000 s | all of it |
| 60 s after | 2 days | 1 day |
| 60 s after | 7 days | 5 days |
| 590 s after | 2 days | 1 day |
| 610 s after | 2 days | all of it |
| a minute before the step was believed, by a leader that had just restarted | 600 s | 60 s |

A replica that restarts does not know how long the step has lasted, and counts the ten minutes anew. Two fixes were tried, and undone:

- **Counting the step at once.** The hold of two days then lasted. But a hold of a minute that is made while the clocks are briefly a year ahead keeps its funds reserved for a year, unless its member releases it.
  `clocks_that_are_all_wrong_for_a_while_move_neither_the_time_nor_a_hold` failed.
- **Waiting as long as the step is large, without the limit of a day.** The hold of two days still expired early, and three existing tests failed, among them `holds_expire_and_never_early_while_the_time_is_ahead_of_the_clocks`.

A hold's end is fixed when it is made. At that moment clocks that have been set right look exactly like clocks that have gone wrong, so any `holds_from` is early in one case or late by the whole step in the other.
A ledger rule that moved the ends of open holds by a believed step could be right in both. It would change the blocks' format and execution, and has not been tried.
`a_hold_that_is_made_just_after_a_correction_of_over_a_day_outlasts_the_step` and `a_hold_of_a_leader_that_restarted_after_a_correction_of_over_a_day_outlasts_the_step` are expected to fail.

A hold from before the correction is cut short too, whatever the size of the error. One of 100 s lasted 81 s under clocks that were 20 s behind. When it is made, nothing shows that they are wrong.
`a_hold_that_is_made_before_the_clocks_are_set_right_outlasts_the_step` is expected to fail.

## Still open

Besides what the last two sections leave, there is one more case.

If a majority starts at the same time with clocks that are ahead, or the cluster has one replica, nothing tells the step from a long blackout. The disks, the clocks and the messages
are the same in both cases, and after a blackout the holds must expire, so no rule can be right in both. The ledger's time then jumps, the holds that exist expire early, and the
times that members are shown are ahead until the true time has caught up. No history is deleted for it.
`a_start_of_all_with_clocks_that_are_ahead_does_not_move_the_time` shows the jump, and is expected to fail.

The retention clock has had bugs of its own. [V5](V5-hole-stops-retention-by-age.md) and [R4](R4-restarts-stop-retention-above-a-hole.md) are fixed, and [V6](V6-age-frees-nothing-after-a-restore.md) is open.
