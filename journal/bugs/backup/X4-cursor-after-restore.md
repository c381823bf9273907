# X4: after `restore`, a cursor from above the backup skipped payments in silence

**Status:** fixed.

## How it showed

A member kept a feed's cursor from after the backup. Once the restored cluster had passed that height, the feed went on from it with no error, and showed 33 of 50 new payments.
A statement's cursor did the same. So did a cursor that an earlier recovery had made void, and one from a cluster that had been restored from the same backup before.

## Cause

A cursor [names its timeline](../recovery/W7-cursors-after-recovery.md), but did not name its cluster. A restored cluster's first timeline had the tag zero, as the old cluster's had.

## Fix

A restored cluster's first timeline takes its tag from the cluster's id. That id ends in a mark, so any header shows whether its cluster was restored, also after retention or a further restore.

A cursor with another tag is accepted only if the block before it is in the backup, and the tag is that of the timeline in which the backup ends, or of the one that made and certified that block.
Any other is `invalid`, and the error gives the index with which to read again. The clients and the command line pass cursors on as they get them, and needed no change.

Read tokens need no tag. One from above the backup is refused until the cluster reaches its height, and from then on only asks for a state that is at least that new.

## Test

In `crates/cli/tests/operating`: `a_cursor_from_above_the_backup_is_refused`, `a_restore_revives_no_cursor_that_a_recovery_made_void` and
`a_cursor_outlasts_just_those_restores_that_keep_its_block`.

## Cost

A restored cluster's id has 192 random bits, not 256. As after a recovery, a cursor that a member makes from a height above the backup needs the index that the error gives.
So does the rare cursor at a kept block of which the backup cannot tell: one that another restore of the same backup gave out, or one at the end of a backup that holds no block.

## A tag that was too short

The tag had 12 bits. A restore draws one that no timeline of the old profile or of the backup's end has, and a recovery one that no timeline on its disks has.
But neither knows of another restore of the same backup, nor of the timelines of the cluster from which the old one was itself restored. So it had the tag of such a one once in 4,095,
and then accepted its cursors.

A cursor's index is now 64 bits wide on the wire, and the tag has 33 of them. Two restores meet once in 8.6 billion. Two recoveries that know nothing of each other meet as often
as their [timelines](../../../crates/types/src/timeline.rs) do, which is once in 67 million. The tag is no longer than that so that an index stays below 2^53: a reader that rounded it to a
JavaScript number would keep the tag, and skip entries. The test is `a_thousand_restores_of_one_backup_all_have_different_tags`.

It cost these changes:

- A member needs a 64-bit column for a saved index. In the HTTP API's JSON the index is now a string, as all 64-bit numbers are.
- The Rust client has a type `Cursor`, where it used `Place`.
- A cluster that was recovered or restored by an earlier build gets a new tag. Its members' cursors from since then are refused once, and the error gives the index to use.
- On a recovered or restored cluster, a client that was built from the earlier `ledger.proto` cuts the tag short, so its new cursors are refused. Nothing changes for it on any other cluster.
