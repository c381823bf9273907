# Y1: A client stayed with a replica that was closed to members

**Status:** fixed.

## How it showed

After `kestrel recover --closed`, `kestrel open` could not reach one replica. A Python client whose stream to that replica was from before the recovery
ended every payment as unknown, while the other replicas settled transfers.

## Cause

A closed replica kept the batches of a stream that was already open, until it was opened (`admit` in `crates/server/src/service/submit.rs`). Meanwhile it sent
keep-alives and said that it served, so no rule of failover let the client leave. This came with the fix for [S3](../recovery/S3-lost-revocations.md).

## Fix

A closed replica ends such a stream with the error that a new one gets, as soon as the stream has anything to read or to say. The client then goes to another replica.

## Test

`a_closed_replica_ends_a_members_stream` in `crates/cli/tests/operating/lost_revocations.rs`, and `closed_replica_keeps_its_clients.py` in `check/cases`.

## Cost

None.
