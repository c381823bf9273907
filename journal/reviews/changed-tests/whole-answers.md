# Tests changed for whole answers

| Old test | New test | Why |
|---|---|---|
| `a_statement_adds_up_page_by_page_in_json_and_csv` expected `closing 937` on a page that has a successor. | It expects `carried_forward 937`. | Only the period's last balance is called closing. |
| `a_replica_that_lags_never_cuts_a_statement_or_the_balances_short` made up the cursor 16384. | It takes the cursor from the leader's first page, and asserts the same. | A cursor now names its listing's height. |
| The outside check required every page of `ListBalances` without a token to be linearizable. | It requires that of a first page, and that a later page has the height of the page that gave its cursor. Every balance is still compared with the model. | All pages are of one height. |

## Genesis files

These are in `crates/ledger/tests/ledger/genesis.rs`.

| Old test | New test | Why |
|---|---|---|
| A blank currency beside `USD` opened as euros. | That cell says `EUR`, and `nothing_that_is_ambiguous_is_guessed` demands that the blank is refused. | The old test demanded the fault. |
| `Currency` and `Balance` were unknown columns. | A misspelt name is refused, and a header in capitals must read like the clean file. | Spreadsheets capitalise headers. |
| A short row, a missing column and an unnamed column were matched by the old errors. | The same files are refused, and the error must name the line or the column. | The errors were reworded. |

## Verdict

A reviewer who did not write these changes compared them with `bf15cd4`. Each new test is at least as strict as the one that it replaces.
The first table's page still demands the same balance, and the last page still demands `closing`. The lagging replica gets the same assertion.
A later page of the balances had a lower bound on its height, and must now have exactly that of the first.
