# Y2: A replica that was closed to members said that it served

## How it showed

With all seven closed after a recovery, every member was refused. Yet `/readyz` answered 200, `kestrel_serving` was 1, and no alert fired.
With one closed, `kestrel status` named it, but said that three more might fail.

## Cause

Readiness, the metric and the count of spare replicas look only at the protocol's standing, and not at whether the replica is closed.
This came with the fix for [S3](bug-S3-lost-revocations.md).

## Fix

None yet. Those three could count a closed replica as not serving. `bootstrap`, `recover` and the operator's own client must still be able to use it.

## Test

`closed_replicas_say_that_they_serve.py` in `check/cases` is expected to fail.

## Still open

All of it.
