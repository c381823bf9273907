# X4: after `restore`, a cursor from above the backup skips payments in silence

## How it showed

A member kept a feed's cursor from after the backup. Once the restored cluster had passed that height, the feed went on from it with no error, and showed 33 of 50 new payments.

## Cause

A cursor [names its timeline](bug-W7-cursors-after-recovery.md), but not its cluster. A restored cluster's first timeline has the tag zero, as the old cluster's had.

## Fix

None yet, and none has been tried. A restored cluster's first timeline could take a tag from its cluster id. A cursor with another tag would then be accepted only
after a restored block. A replica must know that its cluster was restored, also once those blocks are past retention.

## Test

`after_restore::a_cursor_from_above_the_backup_is_refused` in `crates/cli/tests/operating` is expected to fail.

## Cost

None so far.

## Still open

All of it. A restore also forgets where earlier recoveries branched, so a cursor that one of those made void may be accepted again.
