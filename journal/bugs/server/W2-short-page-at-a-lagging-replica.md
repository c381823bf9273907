# W2: a replica that lagged gave an empty page and called it the last

**Status:** fixed.

## How it showed

The second page of a statement was asked of a slow replica, with the first page's token. It had no entries, an older balance and no
`next`, so the statement ended 50 entries short.

## Cause

The replica waited only for the token. It had reached that, but not the cursor, and answered from what it had. So it did for each of the four
bounds on heights and times, and for the cursor of `ListBalances`.

## Fix

If a statement's cursor or any of its bounds lies beyond the replica's final state, the read is made linearizable. The same goes for a
cursor of `ListBalances` beyond the replica's last account, and if it is still beyond that, it is `invalid`.

The other reads were checked. A feed's cursor and the heights of `GetHeader`, `GetReceipt`, `ReadLog` and the exports already act as tokens.

## Test

`a_replica_that_lags_never_cuts_a_statement_or_the_balances_short` in `crates/cli/tests/api/history.rs` asks a replica that is cut off in all six ways.

## Cost

A statement with a token and an end in the future takes a round trip between replicas for each page, and fails while no majority is up.
Leave the end out to avoid that.
