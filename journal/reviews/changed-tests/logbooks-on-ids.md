# Tests changed when the logbooks moved to payment ids

A reviewer who wrote none of them gives [a verdict](#the-verdict) below. [The decision](../../decisions/logbooks-on-ids.md) says what was replaced.

| Old test | New test | Why |
|---|---|---|
| `test_marks.py`, `test_pledges.py`, `test_overtaken_opening.py`, `overtaken_opening.rs`, and most of `test_forgetting.py` | `test_no_story_pays_a_name_twice_tells_a_false_answer_or_stops_a_sole_holder` | Each scripted one interleaving of bindings, marks and stars, to show one of those three promises. The 4,500 stories draw copies, emptied files, retention, retirement, late attempts, deposed leaders' logs and restores of any earlier log, between any two calls. They run the Python logbook only. The deterministic cases that need no binding are kept beside them. |
| What those tests showed of files with stars, marks and pledges | `test_old_logbooks.py`, `a_logbook_of_the_last_release_goes_on_and_a_copy_that_lost_does_not` | Only the conversion reads them now. |
| `a_new_logbook_takes_no_number_that_is_in_flight`, in both clients: a deleted file was refused although nothing was recorded | `a_new_logbook_neither_repeats_nor_hides_a_payment_in_flight` | **The promise changed.** The file opens. The late payment then arrives, and the balance and both answers are checked. |
| `an_old_copy_…_takes_no_number_that_may_be_in_flight`, in both: the copy was refused at its opening | The same names. The copy opens, the late payment arrives, and the copy is refused for both names. The balance is checked. | Likewise. |
| Five tests of `after_recovery.rs` that wrote or looked up a binding | Renamed without that word. They write or look up the payment's id. | There are no bindings. In the one of M3 the other copy now wins, since the kept log holds its payment. |
| Three tests of `backup.rs` about stars | Renamed, with the same bodies | |
| `without_its_history_a_sole_logbook_goes_on_if_its_mark_was_never_recorded` | `…_goes_on_after_each_restore` | An opening sends nothing that could be held up. |
| Tests that called `_bind`, read a file's heading or patched a private method, and `old_logbook_hides_payment.py` | The same, on the new methods and the new heading | |
| The outside check allowed a command's claim in the log | It allows none, and the storm's commands repeat with their `--id`. | Stricter. |
| The outside check took `history_missing` only for a decided number | It also takes it for a request with an id. | A gateway with a gap cannot rule an id out. |
| The loads of the simulator, the outside check and the history's model | Some of their payments have ids. | An addition, which redraws the simulator's seeds. |

## The verdict

**The replacements were less strict in four places, and each now has a test.** The reviewer read the diffs of the kept tests and the names of the deleted ones,
and planted ten bugs in the Python logbook. The three test files that need no cluster caught seven, two of them with help from tests that this review had added.

| What was no longer tested | How that showed | Now |
|---|---|---|
| A retired file of 0.1.0 gets its answers, and is not told `Retired` behind another copy's pledge (`test_pledges.py`) | Both promises were broken. | Fixed in both clients. Python tests both, and Rust the first. |
| An opening that a recovery overtakes is judged again (both `overtaken_opening` files) | The stories never open an old file, so they do not reach that code. | `test_a_conversion_that_a_recovery_overtakes_is_judged_again` |
| A request names the height of its check (`test_past_retention_a_binding_names_the_height_of_the_check`) | With `after_height` set to zero, all 4,500 stories pass. | `test_a_payment_names_the_timeline_and_the_height_of_its_check` |
| A payment of 0.1.0 is in flight when its file is opened | The changed tests gave the late payment an id. Without one, it shut its own file out. | Fixed and tested in both clients. |

The other two bugs that survived removed the guards of a retired logbook, which now have a direct test.

The two changed promises about payments in flight are sound. The new tests deliver the late payment and check the balance, which the old ones did not.
The renamed tests on real processes keep their faults and their checks of the money. The outside check's new allowance for `history_missing` covers only a retryable answer.

**Still weaker than before:** no test overtakes the Rust client's conversion with a recovery. The stories draw no refusal and no old file, and run only Python against a model of the ledger.

The review itself changed one expectation, which nobody else has checked: `test_old_names_keep_their_numbers` now also expects the fence in the log.
