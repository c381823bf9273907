# S3: a revoked key paid between two steps of the restore runbook

## How it showed

A key was stolen and revoked after the last backup, and the backup was restored. The thief emptied the account after `kestrel bootstrap`, before the operator had
revoked the key again. Suspensions, freezes and retirements lapsed in the same way, and so did all four after `kestrel recover`.

## Cause

The cluster served every key as soon as it served at all. The runbook relied on the members not having the new TLS authority, which a thief need not check.

## Fix

A replica can be *closed*. It then honours just one key of the operator's, for reads as for requests, and fails the other calls as retryable. Streams that were open get no
further. The mark is a file in the replica's own directory, so neither a restart nor an empty disk opens it. `kestrel status` names the closed replicas.

`kestrel restore` writes every replica closed. `kestrel recover --closed`, which is the command that `recover` prints and the runbook gives, closes all of them before it moves any. It goes no
further while one still holds a request from before. `kestrel open` lets the members in. Both orders are signed with each replica's own key, over a challenge that is good once.

The mark is not in the ledger, because a recovered cluster would have to serve before it could record one.

## Test

`crates/cli/tests/operating/lost_revocations.rs`, and `gate::tests` in the server.

## Cost

A restore has one more step, and no member can read or pay until it is taken. A recovery may need a restart of the survivors. A replica that is down during `kestrel open`, or is given an
old copy of its directory, stays closed until the command is run again. The operator's API has one more call, `SetClosed`.

## Review

A review found that a stolen key of the operator's, whose revocation a recovery had lost, passed the closed replicas and locked the operator out. The closing now names the one key that is honoured.

## Still open

`kestrel recover --continue-from` without `--closed` serves members at once, as it did, so that existing scripts keep working.
`a_recovery_keeps_a_revoked_key_out_even_if_it_is_not_told_to` is expected to fail.
A request that a surviving leader had already ordered is in the kept log, and settles whatever was revoked meanwhile.

A second `recover --closed`, after an interrupted one, once failed with "0 of 3" replicas told. By reading, the first recovery ended while the replicas were being closed, so they
ignored the new order. They stay closed, and a further run says only that there is nothing to recover. The command should plan again after closing them. No test shows this yet.
