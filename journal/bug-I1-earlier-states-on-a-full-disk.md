# I1 and I4: Earlier states stay on a full disk, and a foreign one ends the copying

Both concern the files `builds-snapshot-HEIGHT` that [W11](bug-W11-rollback-past-a-snapshot.md) added, and were shown on simulated disks.

## How it showed

**I1.** A replica on a full disk was started with a small `retention_mib`, as the runbook says. It gave up the history through block 65, and kept the states at 20, 30, 40 and 60, which no check can use any more.
The runbook and the error message forbid deleting them. A disk that was just large enough before these files existed also fills up now.

**I4.** A state from a greater height was copied in from another directory. No start refused it, and the replica copied no snapshot until it had passed that height.

## Cause

The files are thinned only after the next snapshot has been saved, which itself needs space. And a copy is due only above the highest file, whatever that holds.

## Still open

A start could remove the states below the floor straight after it has applied retention, and those above its newest snapshot. The runbook could allow deleting them from a full disk.

By reading only: a copy keeps no reserve, so it uses the last free byte before it gives up. A write of the log at that moment stops the replica.

## Test

`a_start_frees_the_states_that_retention_has_passed` and `a_state_that_was_copied_in_from_further_on_does_not_end_the_copying` in `crates/node/tests/workers/builds.rs`, which are expected to fail.
