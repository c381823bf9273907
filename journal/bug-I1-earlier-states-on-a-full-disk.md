# I1 and I4: Earlier states stayed on a full disk, and a foreign one ended the copying

Both concern the files `builds-snapshot-HEIGHT` that [W11](bug-W11-rollback-past-a-snapshot.md) added, and were shown on simulated disks.

## How it showed

**I1.** A replica on a full disk was started with a small `retention_mib`, as the runbook says. It gave up the history through block 65, and kept the states at 20, 30, 40 and 60, which no check can use any more.
The runbook and the error message forbid deleting them. A disk that was just large enough before these files existed also fills up now.

**I4.** A state from a greater height was copied in from another directory. No start refused it, and the replica copied no snapshot until it had passed that height.

## Cause

The files were thinned only after the next snapshot had been saved, which itself needs space. And a copy was due only above the highest file, whatever that held.

## Fix

A start removes the states below the floor straight after it has applied retention, before it opens the log. A state above the newest snapshot does not count, and is left alone.

## Test

`a_start_frees_the_states_that_retention_has_passed` and `a_state_that_was_copied_in_from_further_on_does_not_end_the_copying` in `crates/node/tests/workers/builds.rs`.

## Cost

The disk must still have room for these files, as the runbook now says. A copy keeps no reserve, so on a disk that is within one snapshot of full it uses the last free byte before it gives up. A write of the log
at that moment stops the replica as any full disk does, and so does a copy that exceeds a quota. Both were found by reading.
