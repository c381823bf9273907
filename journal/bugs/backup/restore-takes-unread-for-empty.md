# A restore took what it had not read for empty

**Status:** fixed.

## How it showed

In each of these, `restore` or `recover` exited with 0 and gave up acknowledged payments. The list of known bugs had the first as a limit, and an independent test of the operator's tools found the others.

- A stopped voter on another machine held them. The command only mentioned that voter.
- A running replica held them in its log, and had not executed them. The command said that it had no later request.
- An observer held them in its log, and had not executed them. `recover` did not mention it.
- A rebuilt disk, or an archive that began late, held them only in its snapshot.

## Cause

The search asked whether it had seen a later request, and not whether it had seen everything.

## Fix

A place counts as compared only if every block from the source's end to its own was read. A running replica that cannot be read is no longer excused by its final height.
An observer tells the end of its log, and `recover` asks before it gives that up. It cannot keep those blocks, since the observer has no certificate for them.
A voter of which nothing is found must be named with the new `--lost`, which excuses no disk or process that is found.

`--give-up-after` alone would have done for an unseen voter, but every real restore would then need it, and it overrides the archive's evidence too.
A majority of compared disks does not excuse the rest, since one of them may have been emptied.

## Test

`restore_gives_up_what_an_unseen_voter_holds.py`, `restore_overlooks_the_log_of_a_running_replica.py`, `restore_overlooks_a_running_replica_with_a_damaged_snapshot.py`, `recover_overlooks_the_log_of_an_observer.py`, `restore_overlooks_payments_that_an_old_disk_holds_only_in_its_snapshot.py` and `recover_overlooks_payments_in_the_snapshot_of_a_late_archive.py`.

## What a test of the fix found

A disk that was copied to `replica-N/data`, as the guide says, was read only if settings beside it named that directory. With `--lost` its payments were then given up.
Every such directory is now read: `restore_overlooks_a_disk_that_was_copied_as_the_guide_says.py`.
An observer of 0.4.0 does not say where its log ends, which passed for an empty log. It must now be upgraded or given up: `recover_overlooks_the_log_of_an_observer_on_0_4.py`.

## Cost

A script that restores after all disks are lost must add `--lost`. Emptied replicas must be stopped first. A disk with a hole is refused even if another shows that those blocks were empty.
