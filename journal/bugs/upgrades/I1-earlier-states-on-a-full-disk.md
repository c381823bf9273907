# I1, I4 and I5: Earlier states filled a disk and stayed on it, and a foreign one ended the copying

**Status:** fixed.

All concern the files `builds-snapshot-HEIGHT` that [W11](W11-rollback-past-a-snapshot.md) added, and were shown on simulated disks.

## How it showed

**I1.** A replica on a full disk was started with a small `retention_mib`, as the runbook says. It gave up the history through block 65, and kept the states at 20, 30, 40 and 60, which no check can use any more.
The runbook and the error message forbid deleting them. A disk that was just large enough before these files existed also fills up now.

**I4.** A state from a greater height was copied in from another directory. No start refused it, and the replica copied no snapshot until it had passed that height.

**I5.** A disk had room for the next snapshot and the next block, but not for a copy. The copy took that room before it gave up, and the log's write in between stopped the replica.

## Cause

The files were thinned only after the next snapshot had been saved, which itself needs space. And a copy was due only above the highest file, whatever that held. A copy kept no reserve.

## Fix

A start removes the states below the floor straight after it has applied retention, before it opens the log. A state above the newest snapshot does not count, and is left alone.
A copy begins only if the disk has room for it and for two snapshots more.

## Test

`a_start_frees_the_states_that_retention_has_passed`, `a_copy_…` and `a_state_that_was_copied_in_from_further_on_does_not_end_the_copying` in `crates/node/tests/workers/builds.rs`.

## Cost

A replica that is short of space makes no copies and says so in its log, so the next release may check less. The copies that it has still take room, as the runbook now says.
The check sees the file system's free space and may not see a quota, so a copy that exceeds one stops the replica as any other write does.
