# Tests that changed with the records of unfinished commands

**Status:** checked by a second reading.

**Summary:** An issue now needs a name, and a payment command sends nothing while an equal one has no outcome. Tests that relied on the opposite were adapted.

[The fix](../../bugs/command-line/command-invites-a-second-payment.md) changed no test's limits, timing or seed.

| Test | Change | Why |
|---|---|---|
| `tls_key_alone_collects_the_operators_key`, `test_an_independent_library_keeps_all_that_is_written`, `each_read_is_answered_as_over_http`, `the_operator_takes_a_member_and_an_account_through_their_lives`, `a_number_is_found_with_the_key_that_its_command_took_by_default` | Each issue has a reference or a number | It would not be sent otherwise. The assertions are the same |
| `an_issue_that_is_run_again_after_an_unknown_outcome_is_paid_once` | It runs a transfer, and is named `a_payment_that_is_run_again_after_an_unknown_outcome_is_paid_once`. The planted bug `issue-run-again` names it | The record moved from issues to payments. A new test shows that an issue needs a name |
| `a_client_number_is_used_again_unless_its_request_is_in_doubt` | It asserts that the equal command is refused, and gives the next two a reference | They must be sent to show their numbers |
| `a_member_that_was_suspended_after_the_backup_cannot_pay_after_the_restore` | The last payment has a reference | An equal one would fail without reaching the ledger, and the test would pass for the wrong reason |
| The storm's `type_commands` | If a command names an unfinished equal one, it is repeated with the options that it printed, and the answer is judged | Otherwise every command after the first killed one would send nothing, and be skipped in silence |
| `a_fork_stays_visible_until_a_recovery_explains_it` | In the new timeline it expects that timeline's height as the token, and that the next read is linearizable | The old token may be of lost blocks, [as in Python](../../bugs/clients/python-token-outlives-its-timeline.md) |

The first version of the storm's change recorded only the repeat. The judge took that for the payment's first sending, and reported payments that were ordered before they were sent, and holds that ended at the wrong time.
The storm now also records the killed attempt under the number and id that it learns later.
At first each thread remembered only its own kills, but two share one state directory, and the same three rules broke again when one repeated the other's command. The attempt is now dated by the first kill of either, as the judge dates any killed command.

## The second reading

All are as strict. The storm dates a killed attempt as it did in 0.2.0, and the repeat's answer is judged like any other.
The lower token of the last test is safe only with the linearizable read, which the test now demands.
