# D1: A revoked key paid through a machine that a recovery had not closed

## How it showed

A key was revoked on four of seven real replicas. Those four were replaced, and `kestrel recover` lost the revocation and closed all seven to members. Before the operator had revoked the key again, one of the old
machines came back in place of its replacement, with its data directory renamed as the runbook said. It rebuilt its disk from the others, and the revoked key paid through it.

## Cause

The fix for [S3](bug-S3-lost-revocations.md) closes a replica by a file in its own directory, and in the directory that `recover` was given. A machine that was off has no such file, and does not learn of the closing from its peers.

## Fix

None yet. The runbook says to bring such a machine back only after `kestrel open`.

## Test

None yet.
