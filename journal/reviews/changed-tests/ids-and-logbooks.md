# Tests that changed with `since`, answers to offers and logbooks

**Summary:** Cases about retention moved from rules 2 to the trial rules, and tests of deleted fallbacks went.

| Test | Change | Why it is as strict |
|---|---|---|
| 26 cases with a line for rules 2, `an_id_is_paid_once_after_the_ledger_has_forgotten_it`, `an_offer_past_retention_keeps_its_id_*` | They fill the table of the trial rules instead of waiting, and pay 2 where they paid 1. | The three cases that failed under rules 2 failed there too, until the fix. |
| `numbered_offer_is_made_again_as_it_ends` | It no longer runs under rules 2, and holds. | No ledger stays under those rules. |
| `snapshot_crosses_an_epoch` | Its filler is 60,000 numbered transfers, and not three files. | So small a table cannot take that many dated ids. The filler only makes segments. |
| `lost_block_stalls_an_id_without_since` | It holds while the table has forgotten nothing, and fails under the trial rules. | It still shows what is left. |
| `lost_token_passes_below_the_floor` | It restarts every replica, and asks the Python client too. | It checks more. |
| `logbook_that_is_cut_short_pays_a_refused_name` | Its program stops at `Recovered`. | `logbook_reports_a_lost_name_once` shows that a lost name is still paid. |
| `repeated_acceptance_is_refused_and_then_pays` | It waits for the slow copy only after a refusal, and otherwise accepts the offer. | The verdict needs a refusal. |
| Tests of `unknown_offer`, and of `too_old` for an answer | They expect the answer that is never final. The simulator and the outside check demand that no retained end came before it. | The answer has no place any more, so they compare with the first attempt's place, or with what was acknowledged before the call. |
| The simulator's oracle of ids | It allows no id a second use. | It used to allow one under a new number. |
| The random stories of logbooks | They submit a reported name again, and allow the error of a lost name of 0.1.0. | They no longer excuse two seeds that paid a name twice. |
| `logbook_with_many_gaps_never_pays_again`, `replayed_logbook_pays_a_refused_name`, `a_payment_that_only_some_replicas_call_too_old_*`, `after_a_restore_no_new_payment_*`, `what_a_retired_logbook_was_told_*` | They first take the report of the lost names. | All that follows is unchanged. |
| `an_old_name_that_a_restore_lost_*` | It expects the error of a lost name of 0.1.0, and not that of an old copy. | It still demands an error, and never the other name's outcome. |
| `a_reader_of_the_log_is_told_once_*`, `reader_of_the_log_is_barred_after_a_second_recovery` | The reader names its timeline, and a new client is asked too. | The client no longer chooses one. |
| Tests of sending the fence, of stray answers and of pages from 0.2.0; `old_clients_cannot_read_*`, `old_feed_stops_*`, `logbook_with_many_gaps_is_too_old_*`, `previous_release_cannot_return_*`, `previous_release_pays_no_file_*` | Deleted. | Their code is gone. An old fence is still read, and that is tested. |
| `one_wrong_clock_judges_the_close_of_a_day` | Its replicas' clocks are set to noon. | Its set-up failed before 10:00 UTC, when tomorrow has begun nowhere. It now always meets the case that it is about. |

A reviewer who wrote none of this read the changes to the cases and under `crates/*/tests`, and found them as this page says. That reviewer ran none of them for this, and read neither the deleted cases nor the simulator, the outside check or the unit tests. Every case that fills the table of ids also runs under the trial rules, so none holds only because nothing was forgotten.

After that review, `snapshot_crosses_an_epoch` failed in three of 15 runs. It demanded at once that an increment below the floor is refused, but a replica rightly serves those blocks until it has a later snapshot. It now waits for the refusal, and held in 24 of 24 runs on busy cores.
