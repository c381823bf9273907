# A revoked key read at a machine that had been suspended

**Status:** fixed in part.

## How it showed

The manual listed two exceptions to the bound of ten seconds, and scripts now show both. A machine that slept through a revocation, and woke cut off, answered the key's reads. A cut-off replica also shows its status to an operator's revoked key.

## Cause

The age of the state that a key is checked against was measured on the monotonic clock, which stands still while a machine is suspended. The status checks its key against a state of any age.

## Fix

The server compares the wall clock with the monotonic one at each check of that age, and whenever the replica publishes its status. Once the wall clock has gained 50 ms, no earlier state counts as recent. Reads and feeds then need a majority, as they do after ten seconds.

## Test

`check/cases/revoked_key_reads_at_a_machine_that_was_suspended.py` and `only_a_gain_of_the_wall_clock_counts_as_a_suspension`. The script moves the process's clocks, and no real machine was suspended.

## Cost

Three readings of a clock and a lock for each read and each published status. After a wall clock is stepped ahead, reads with a token are linearizable until the next heartbeats. A replica that is cut off then loses the rest of its ten seconds.

## What is left

A pause that stops the wall clock too leaves a cut-off replica nothing to go by.

The status is unchanged. While no majority is up, no replica can tell whether it has missed a revocation, and that is when the operator needs the status and the console. A trial checked the key against a recent state. The script then held, but only because the replica answered `catching_up`, which does not depend on the revocation. That change was left out. `check/cases/revoked_key_sees_the_status_of_a_cut_off_replica.py` is expected to fail.
