# Tests that changed when holds moved to elapsed time

[The decision](../../decisions/elapsed-time.md) changes three promises on purpose. Holds do not age in a blackout. The date follows a step of up to a day at once.
Payments wait while the date is in doubt.

## Unit tests of `ledger_time`

Their limit on a hold's lateness fell from 970 ms to 31 ms.

| Old test | New test | Why |
|---|---|---|
| `a_clock_is_set_by_a_majority_or_by_one_peer_that_is_set` | `the_date_is_learnt_from_a_majority_or_from_one_peer_that_knows_it` | Ported. |
| `without_four_right_clocks_a_hold_is_later_by_the_drift` | `without_agreement_the_date_lags_by_the_drift_and_a_hold_is_no_later` | Stricter. |
| `after_all_have_restarted_a_wrong_clock_makes_a_hold_late_until_four_are_right` | `after_a_blackout_payments_wait_until_a_majority_of_the_clocks_agree` | The hold may no longer be an hour late. |
| `a_majority_of_wall_clocks_has_the_last_word_once_its_step_has_lasted_as_long_as_it_is_large` | `the_date_follows_a_step_of_up_to_a_day_only_if_a_majority_agrees_on_it`, `after_a_weekend_of_blackout_or_pause_payments_wait_for_the_operator` | The rule for steps is gone. |
| `clocks_that_are_all_wrong_for_a_while_move_neither_the_time_nor_a_hold` | `clocks_that_are_far_wrong_for_a_while_leave_no_trace_in_the_date_or_a_hold` | It keeps every assertion, and adds cases. |
| `a_machine_that_was_suspended_takes_the_time_from_the_others_at_once` | `a_machine_that_was_paused_takes_both_times_from_the_others_at_once` | It also covers a wall clock that stood still, and holds. |
| `clocks_that_started_before_the_last_block_are_believed_as_soon_as_they_are_set`, and the expected failure `a_start_of_all_with_clocks_that_are_ahead_does_not_move_the_time` | `a_start_of_all_with_clocks_that_are_far_wrong_moves_neither_the_date_nor_a_hold` | Both pass. |
| `a_hold_that_is_made_after_the_clocks_were_set_right_outlasts_the_step`, and the three expected failures about corrections | `a_hold_lasts_its_lifetime_whenever_clocks_that_were_behind_are_set_right` | All pass. |
| `holds_expire_and_never_early_while_the_time_is_ahead_of_the_clocks` | `holds_last_their_lifetimes_while_the_date_is_ahead_of_the_clocks` | The hold may no longer be a ninth late. |
| `a_leader_that_returns_does_not_cut_a_hold_short_while_the_time_is_ahead` | `the_age_of_an_earlier_block_at_a_peer_that_lags_is_not_counted` | This is how the same idle time could now be counted twice. |

## Other tests

| Test | Change | Why |
|---|---|---|
| The simulator's time oracle | A hold's lateness of 0.65 s is replaced by a lower limit on each block's elapsed time, and each hold must end in exactly the block that the sum gives. | Blackouts no longer count. The oracle does not check ages from peers, which `recovery/tests/elapsed.rs` does. It now also runs when most clocks are wrong, limits backdating, and demands a block for an overdue hold. |
| The simulator's last two phases | If a clock was ever wrong and the leader doubts the date, the operator corrects the clocks and confirms the date. | That stall is now intended. Clocks also drift, stand still, and err by days. |
| The lab's "holds that end early" | It limits the elapsed time between any two blocks, in place of `holds_from`. | That field is gone. |
| The storm's "a hold expires in time" | Its allowance falls from 2.65 s to 0.1 s, and wrong clocks are no excuse. Time that is lost at a change of leader is excused. | P53 has changed. Its two doctored records now scale the elapsed times. |
| The storm's demand that four healed replicas settle | If one has a wrong clock and all four doubt the date, their clocks are corrected first. | That stall is now intended. |
| `clocks_that_boot_ahead_stop_holds_from_expiring.py` | The operator confirms the wrong date. | Otherwise the date would not jump, and the case would show nothing. |
| `forged_holds_from_passes_an_audit.py` | It is now `forged_elapsed_time_passes_an_audit.py`, and forges the number in the same place. | That field is gone. |
| `the_block_that_a_restore_adds_says_when_it_was_made` | Deleted. `long_blackout_misdates_payments.py` checks the date after the restore of an old backup. | Only the retention clock read that block's `holds_from`. |

## A second engineer's verdict

The unit tests, the lab's check and the limits on early holds are as strict as before, or stricter. The changelog states the change of P53. Two checks are weaker than the guarantees:

- **Lateness at a change of leader.** The old simulator and storm limited it. The new storm excuses whatever a new leader failed to count, and the simulator's lower limit starts again at the new leader's empty block.
  `a_change_of_leader_loses_none_of_the_time_before_it` now holds whole replicas to that row of P53. No random run does.
- **Backdating after a pause.** The simulator excuses the sum of all pauses for the rest of a run, so it could not see [an old date that spread](../review-of-memory-and-time.md#a-paused-machine-spreads-its-old-date).
  The old oracle had no limit on backdating at all. A case now covers it.
