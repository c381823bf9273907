# D1: A revoked key paid through a machine that a recovery had not closed

**Status:** fixed.

## How it showed

A key was revoked on four of seven real replicas. Those four were replaced, and `kestrel recover` lost the revocation and closed all seven to members. Before the operator had revoked the key again, one of the old
machines came back in place of its replacement, with its data directory renamed as the runbook said. It rebuilt its disk from the others, and the revoked key paid through it.

## Cause

The fix for [S3](S3-lost-revocations.md) closes a replica by a file in its own directory, and in the directory that `recover` was given. A machine that was off has no such file, and does not learn of the closing from its peers.

## Fix

A replica's report names the key that it honours while it is closed. A replica that finds a majority of the cluster closed closes itself in the same way, and writes the file.
Its roll call needs answers from that many peers, and each sends its report first on a new link. A process that has had an order of its own ignores its peers, since `kestrel open`
does not reach all at the same instant.

## Test

`a_machine_that_joins_a_closed_cluster_is_closed_too` in `crates/cli/tests/operating`, and `gate::tests` in the server.

## Cost

Reports have one more field. If `kestrel open` reached only a minority, one of those closes again when it restarts, until the command is repeated.
