# Y7: After a recovery, a disk that lost its log and its file `timeline` was refused

**Status:** partly fixed. A disk is still refused if all three records are deleted before its next snapshot.

## How it showed

A storm (`--seed 4704 --retaining 3 --disasters 0.2`) ran `kestrel recover`, and later deleted one replica's log and emptied its file `timeline`. The replica exited
with 78 at every start, and said that its own snapshot was of another timeline. Renaming its data directory is a way out. Either loss alone is mended.

## Cause

Only those two files record the timeline ([H10](H10-honest-disk-refused-after-recover.md)). Without them `crates/node/src/boot.rs` assumes the first timeline, which
does not admit the files of a later one.

## Fix

A replica that enters a timeline also writes it to `copy-of-timeline`, so it takes a third loss. That makes the fault rarer, and does not remove it.

## Test

`a_disk_that_loses_its_log_and_one_copy_of_its_timeline_starts`, and `a_bad_sector_in_one_copy_of_the_timeline_does_not_stop_a_start` (R7).

## Cost

One more small file.

## What the second file left

A disk that loses the log and both files was still refused, and must be renamed and rebuilt. So is one that entered its timeline under an earlier release, and loses two. Nothing is lost.
Its other files do not record where the timeline branched, so a start cannot tell them from files that were put back. To ask its peers, it would have to run without opening them, which was not built.
Two ways without peers were considered, and neither is safe:

- **To read the timeline from the blocks.** The terms show where each timeline began, but only while retention keeps those blocks, and the storm's cluster had a retention. A new directory into which the files of
  a timeline that was given up have been copied also looks the same, and would then join that timeline instead of being refused ([L11](L11-history-put-back.md)).
- **To set all files aside and start empty.** They may hold the last copies of payments, and `kestrel recover` would count the disk as empty. That is for the operator to decide, by renaming the directory.

## The timeline in each snapshot

Each snapshot that a replica saves or fetches now ends with its timeline, and the first block of a timeline always gets a snapshot. Without the second part, a quiet ledger would have gone 65,536 blocks with no such copy.
A start takes the timeline from there only if its log shows a loss, both files are gone, and that timeline admits every file. The disk then counts as stale.

The timeline is a frame of its own, and not a field of the summary. Peers, backups and archives pass summaries on, and a replica should record only its own timeline. The format's version is unchanged.

Two things are left. The three losses still stop a start if they come before that snapshot is written. (One that is skipped because another is being written does no harm, since the other records the timeline that the replica is in when it ends. That was read, and not run.) And a new directory that holds only
the snapshots and history of a timeline that was given up now starts in that timeline. Its peers ignore it, as they do a whole disk of that timeline.

The tests are `a_disk_keeps_its_timeline_from_the_first_block_after_a_recovery`, `a_snapshot_does_not_move_a_sound_log_to_its_timeline`,
`a_disk_that_loses_its_log_and_both_copies_of_its_timeline_starts` and `disk_that_loses_its_timeline_is_refused.py`, which now empties both files.
[`disk_that_loses_its_timeline_before_a_snapshot_is_refused.py`](../../../check/cases/disk_that_loses_its_timeline_before_a_snapshot_is_refused.py) shows the three losses before that snapshot.

## An attempt for the time before that snapshot

A start that would refuse a stale disk was made to read its timeline from its history, and the case then held. But an independent test put a given-up timeline's history into a new directory.
That replica took the timeline for good, and `recover` then preferred it to the only sound disk. The change was undone, since the old bug loses nothing.
The tests are `history_of_a_given_up_timeline_is_taken.py` and `recover_prefers_put_back_history_to_the_only_sound_disk.py`.

## Damaged files are evidence

A start now reads the timeline from the history only if a file `timeline` or `copy-of-timeline` is there, and neither is sound. A directory has those files only once it has left the first timeline, so a new one never does.
The case then holds, and so do the two that undid the first attempt. The unit test is `a_disk_whose_copies_of_its_timeline_are_damaged_reads_it_from_its_history`.

If both files are deleted with the log, the directory holds the very files that those two cases put back. No start can tell the two apart without asking its peers, which would need links before the files are opened.
[`disk_whose_timeline_is_deleted_before_a_snapshot_is_refused.py`](../../../check/cases/disk_whose_timeline_is_deleted_before_a_snapshot_is_refused.py) is expected to fail.
