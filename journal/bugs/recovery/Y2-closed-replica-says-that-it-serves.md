# Y2: A replica that was closed to members said that it served

**Status:** fixed.

## How it showed

With all seven closed after a recovery, every member was refused. Yet `/readyz` answered 200, `kestrel_serving` was 1, and no alert fired.
With one closed, `kestrel status` named it, but said that three more might fail.

## Cause

Readiness, the metric and the count of spare replicas looked only at the protocol's standing, and not at whether the replica is closed.
This came with the fix for [S3](S3-lost-revocations.md).

## Fix

A closed replica answers `/readyz` with 503 and the reason, and `kestrel_serving` is 0, so the alerts fire. `Ping` and gRPC's health service say that it does not serve, and
`kestrel status` does not count it as spare. `bootstrap`, `recover` and the operator's client use none of those.

## Test

`a_closed_replica_does_not_say_that_members_should_be_sent_to_it` in `crates/cli/tests/operating/lost_revocations.rs`, and `closed_replicas_say_that_they_serve.py` in `check/cases`.

## Cost

After a restore or a recovery, a script must run `kestrel open` before it waits for `/readyz`. `KestrelStalled` fires until then.
