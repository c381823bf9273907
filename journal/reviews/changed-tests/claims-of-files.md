# Tests that changed with the claims of files

**Status:** checked by a second reading.

**Summary:** Four tests relied on a reused name or on advice that was unsafe. Each still reaches its trigger.

| Test | Change | Why |
|---|---|---|
| `file_is_paid_again_while_the_floor_rises` | The filler has its own message id | Two files cannot share one. The changed case still finds the bug in 0.2.0 |
| `old_return_file_returns_a_later_payment` | If the first payer's second use of a `TxId` is too old, another bank uses it | A ledger that keeps ids past retention refuses it. The changed case still finds both bugs in 0.2.0 |
| `a_row_is_not_shifted_onto_an_id_that_a_crash_left_unused` | The rows that stand for the crashed run are sent without a message id | They would claim the name for another content. The codes and sums are the same |
| `a_file_whose_first_run_is_past_retention_is_not_paid_again` | It dates the new file itself, and asserts that no time in the refusal lets the old one pass | The refusal printed a `--created` that paid an old file again |

The reader's tests check the requested date in a second call, since the ledger's clock now decides it.

Three planted bugs moved with their code. `file-id-has-amount` names the test of frozen ids, since a claim would hide it from the old one. `file-series-not-looked-up` names the test whose first run makes no claim.
`file-older-than-history` keeps its test. `file-differs-from-its-claim` is new.

## The second reading

All four are as strict. A second reading ran both cases on 0.2.0, where they show their bugs.

The new case `files_of_the_previous_release_are_paid_once` had come to accept exit code 0 as well as 4 from 0.2.0, for a row with a structured reference. It demands 4 again, and holds.
