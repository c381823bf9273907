# H10: After `kestrel recover`, an honest disk was refused

**Status:** fixed.

## How it showed

A replica exited with 78 and blamed files of another timeline, which nobody had put back. In one case its log had been cut short. In the other,
its snapshot was proved only by a block that the recovery had lost.

## Cause

The file `timeline` was read only if the log showed damage, and a log that is cut short shows none. And a snapshot that a lost block proves was
admitted only if it lay exactly at the branch point.

## Fix

If the log's timeline does not admit the disk's files, and the later one in `timeline` admits them all, the start takes that one and counts the disk
as having gone back. The file is not preferred otherwise, because a crash can leave it ahead of an intact log.

A snapshot is also admitted if a branch point lies above it in the same term. A term has one leader, so the inherited log passes through that snapshot.

## Test

`a_log_that_is_cut_short_does_not_lose_its_timeline` and `a_sound_snapshot_that_only_a_lost_block_proves_does_not_lock_its_replica_out`.

## Cost

None.
