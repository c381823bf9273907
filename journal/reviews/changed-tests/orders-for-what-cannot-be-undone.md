# Tests that now send an order

Under rules 5 [three commands take an order](../../decisions/orders-for-what-cannot-be-undone.md) where approvals are required. These tests ran one of them with a single key, as a step towards what they check. No assertion, limit or seed has changed.

| Test | Change |
|---|---|
| `Cluster.raise_floor` in `check/cases/cluster.py` | It sends an order if the command says that it takes one. |
| `clearing_day_outlasts_three_lost_sites.py` | It raises the floor by an order. |
| `limits_currencies_and_receipts_keep_their_word.py` | It retires a client by an order. |
| `expired_order_takes_effect_while_the_date_is_in_doubt.py` | Its control confirms the date by an order. |
| `check/outsider/signing.py` | The outside check has its approvers sign `set_floor` and `retire_clients`. |
| The model's signed traffic, and the fuzzer's recording | Approvers come with their proofs. The traffic also has the three commands and false proofs. |

Other changes to the rules have changed these:

| Test | Change |
|---|---|
| `a_migrated_ledger_of_any_size_can_close_a_day` | It is still expected to fail, but has 500,000 positions, since its 100,001 now close. A new test holds with those. |
| `a_new_file_makes_rules_5_forget_two_that_are_too_many_files_older_and_no_other_number` | It passed over the forgotten numbers, and now demands that they are duplicates too. |
| `corrupt_row_is_answered_as_a_balance.py` | A function has moved to `memory_kit.py`. |
| The rig of `crates/ledger/tests/ledger/file_clients.rs` | Its blocks attest rules, and its notices have evidence, so that they are recorded. |

`test_it_pays_once_after_the_floor_has_risen` of the generated clients raises its floor by an order too. It demands the same as before.
