# Tests changed for settlement and expiries under rules 5

[Rules 5](../../decisions/settlement-invariants.md) refuse a settlement that moves no balance, which these tests used as their set-up.

| Test | Change | Why |
|---|---|---|
| `a_settlement_reduces_a_closing_position_once_and_frees_the_cap`, `a_settlement_model_changes_only_while_no_payment_could_be_paid_out_twice` | The same tables, on a ledger of rules 4. | They state verdicts of rules 4. `settlement.rs` beside them has those of rules 5. |
| `days_follow_each_other_through_rollbacks_and_restores` | Its 20 seeds run under rules 4, and 60 under rules 5, each with the old thresholds. | Rules 5 refuse more of the random commands: 20 seeds gave 71 days and 47 settlements, and it demands 100 of each. |
| `snapshot_crosses_an_epoch.py` | The currency is net, and the two settlements are approved orders. | One unit too many must still be refused, and the exact sum recorded. |
| `program_closes_tomorrow_by_a_slip.py` | The currency is net, and the creditor is settled too. | Otherwise neither the record nor the next close is possible. |
| `test_a_day_is_closed_and_settled_once`, now `test_a_day_is_closed_once_and_needs_a_model` | It demands the old record's refusal. Its checks of a repeat, a receipt and the unchanged trial balance have moved to the test of a net settlement. | As above. |
| The outside check | Under rules 5 it makes its currency net, and its model has the net rules. | Every settlement would have been refused. It now also judges net settlements, which it never sent. |
| The story of the golden files | It adds a late choice of net, records of zero, a wrong date and a repeat. It sends the record in the currency with no model once, and no longer twice. | Random records no longer reach those refusals. Rules 5 refuse both copies alike, so a net settlement now shows `already_settled`. |
| `an_idle_leader_cuts_a_block_when_a_hold_is_due_and_once_a_minute` | The case that waits 100 ms is of a hold due in 1 µs, and no longer of an overdue one. | Waiting for an overdue one [was the bug](../../bugs/rules/expiries-wait-behind-another-member.md). A new test has that case. |
| `_execute` in the outside check's `history.py` | Under rules 5, an answer that follows a mistimed request need not be mistimed. It is judged by the rules of offers instead. | The rule has changed. `from_rules_5_on_an_answer_does_not_wait_behind_a_mistimed_payment` pins both versions. |
| `seeds_that_forget` | Under rules 5 it also gives ids to settings. | They may now have one. |
| The outside check's `init` | The previous release gets `--no-total` too. | That release is now 0.4.0, which demands it. |
