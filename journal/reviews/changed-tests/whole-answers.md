# Tests changed for whole answers

| Old test | New test | Why |
|---|---|---|
| `a_statement_adds_up_page_by_page_in_json_and_csv` expected `closing 937` on a page that has a successor. | It expects `carried_forward 937`. | Only the period's last balance is called closing. |
| `a_replica_that_lags_never_cuts_a_statement_or_the_balances_short` made up the cursor 16384. | It takes the cursor from the leader's first page, and asserts the same. | A cursor now names its listing's height. |
| The outside check required every page of `ListBalances` without a token to be linearizable. | It requires that of a first page, and that a later page has the height of the page that gave its cursor. Every balance is still compared with the model. | All pages are of one height. |
