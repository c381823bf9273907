# S3: a revoked key paid between two steps of the restore runbook

**Status:** fixed.

## How it showed

A key was stolen and revoked after the last backup, and the backup was restored. The thief emptied the account after `kestrel bootstrap`, before the operator had
revoked the key again. Suspensions, freezes and retirements lapsed in the same way, and so did all four after `kestrel recover`.

## Cause

The cluster served every key as soon as it served at all. The runbook relied on the members not having the new TLS authority, which a thief need not check.

## Fix

A replica can be *closed*. It then honours just one key of the operator's, for reads as for requests, and fails the other calls as retryable. Streams that were open get no
further. The mark is a file in the replica's own directory, so neither a restart nor an empty disk opens it. `kestrel status` names the closed replicas.

`kestrel restore` writes every replica closed, and `kestrel recover --continue-from` closes all of them before it moves any.
`kestrel open` lets the members in. Both orders are signed with each replica's own key, over a challenge that is good once.

A call may have passed the check before the closing. So a replica that enters a new timeline fails every batch that it holds, as retryable, and a read is checked again just before it looks at the state.

The mark is not in the ledger, because a recovered cluster would have to serve before it could record one.

## Test

`crates/cli/tests/operating/lost_revocations.rs`, `a_recovery_keeps_a_revoked_key_out_even_if_it_is_not_told_to` in `after_recovery.rs`, and `gate::tests` in the server.

## Cost

A restore and a recovery have one more step, and no member can read or pay until it is taken. A script that recovers must now run `kestrel open` too. A recovery
needs the operator's key, and each replica must be able to write its own directory. A replica that is down during `kestrel open`, or is given an
old copy of its directory, stays closed until the command is run again. The operator's API has one more call, `SetClosed`.

## Review

A review found that a stolen key of the operator's, whose revocation a recovery had lost, passed the closed replicas and locked the operator out. The closing now names the one key that is honoured.

A second `recover`, after an interrupted one, failed with "0 of 3" replicas told. The first recovery had ended while the replicas were being closed, so they ignored the new order.
The command now plans again after closing, and again if no replica takes its order. If there is nothing left to do it succeeds, and names `kestrel open`. It also waits
while the logs of an earlier recovery still grow, since an order that came just as that ended could move only some of the replicas.
`a_run_succeeds_if_an_earlier_recovery_ends_under_it` holds the command between its plan and its order.

## A deposed leader's last blocks

A leader that is cut off goes on ordering until it steps down. If its log is the one that is kept, those requests settled, even if the others had meanwhile revoked
their key. `a_revoked_keys_payment_that_a_deposed_leader_had_ordered_does_not_settle` was expected to fail.

No replica can detect this. In a twin run the leader's blocks reached the others, who certified and acknowledged them, and only their votes were lost. The surviving
disk is the same in both. Giving up the end of the log would stop the theft in the first run, and lose acknowledged payments in the second, although a disk holds them. The
key was also in force when the leader took the request, by all that the kept log says, so its holder could have made the same payment a moment sooner.
The operator does know, and [now names the key to `kestrel recover`](../../decisions/cutting-a-log.md). That test passes.
