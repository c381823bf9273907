# W7: after `recover`, an old cursor skipped payments in silence

**Status:** fixed.

## How it showed

A feed ran through `kestrel recover`. Its cursor lay among the blocks that were given up. It was refused only until the new timeline reached
its height, and from then on the feed went on from there, and never showed the new payments below it.

## Cause

A cursor was a height and an index, and named no timeline.

## Fix

The cursors of feeds and statements carry a tag of their timeline in the upper bits of the index. The first timeline's tag is zero, so nothing
changes for a cluster that has never been recovered. The tag is in the index, and not in a field of its own, so that every client that saves a
cursor as two numbers keeps it.

A cursor of an earlier timeline is accepted only if the last block before it was inherited, and has a certificate from before the recovery. The
second condition is for a survivor that was a deposed leader, whose last blocks replace others that were final. Any other cursor is `invalid`.
Both clients now ask a replica for the cursor of "now".

## Test

`a_cursor_from_among_the_lost_blocks_is_refused_and_all_others_go_on` in `crates/cli/tests/operating/after_recovery.rs`.

## Cost

On a cluster that has been recovered, a cursor that a member makes from a height above the recovery is refused unless it has the tag, since it
cannot be told from an old one. The error gives the index to use. A recovery draws a tag that no timeline on its disks has, and
[is most unlikely to meet another](../backup/X4-cursor-after-restore.md#a-tag-that-was-too-short).
