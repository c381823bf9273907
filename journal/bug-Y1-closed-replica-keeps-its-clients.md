# Y1: A client stayed with a replica that was closed to members

## How it showed

After `kestrel recover --closed`, `kestrel open` could not reach one replica. A Python client whose stream to that replica was from before the recovery
ended every payment as unknown, while the other replicas settled transfers.

## Cause

A closed replica keeps the batches of a stream that was already open, until it is opened (`admit` in `crates/server/src/service/submit.rs`). Meanwhile it sends
keep-alives and says that it serves, so no rule of failover lets the client leave. This came with the fix for [S3](bug-S3-lost-revocations.md).

## Fix

None yet. The replica could end such a stream with the error that a new one gets.

## Test

`closed_replica_keeps_its_clients.py` in `check/cases` is expected to fail.

## Still open

All of it.
