# L9: History was called too old while the replicas that kept it were down

**Status:** fixed.

## How it showed

Four replicas had a retention, and three kept everything. While those three were down, a retry got the final answer `too_old`, and a whole backup exited with 0
without the oldest blocks. Once they were back, the same retry was told `settled`.

## Cause

A replica asked only the peers that served how far back their histories reach. And a peer named only the part above its highest gap, so one damaged block made
all its older ones count as gone.

## Fix

Every peer counts, by its last heartbeat. One that has not been heard since the start counts as keeping everything. A peer names its first block, whatever gaps
follow. The answer is then the retryable `history_missing`.

A backup that gets no replica to send a block fails, and says that it would not be whole. With `--accept-missing` it goes on after that block, and reports `"whole": false`.

## Test

`uneven_retention::under_load_a_payment_is_too_old_only_once_no_replica_keeps_it`, on real processes; an earlier form of it demanded the wrong answer.
`a_peer_that_is_absent_keeps_what_it_last_said_and_one_that_was_never_heard_keeps_everything` in `crates/replica`, and `a_history_offers_what_it_holds_below_a_gap`
in `crates/store`. The simulator now allows `too_old` only if every replica has a retention or has lacked the block, and not just a majority.

## Cost

While a replica is down, requests for history that the others have given up may get no final answer, even if all have the same retention. A whole backup then
needs `--accept-missing`, and waits for one deadline before it skips. `ExportHistoryRequest` has a new optional field.

## Review

With one replica down, a statement with no start began at a block that only that one might keep, and so failed everywhere. It was made to begin at what the replicas in touch keep. That
[left out payments in silence](../server/Z3-short-statement.md), and was undone.
