# X3: the fix for W7 refused cursors of blocks that were kept

**Status:** fixed.

## How it showed

A review of [the fix for W7](W7-cursors-after-recovery.md) found honest cursors that were called `invalid`:

- on a replica that was rebuilt after a recovery, while the survivor accepted them;
- in a cluster that was restored from the backup of a recovered one;
- after a second recovery, at the very height from which the error said to read again.

## Cause

A cursor of an earlier timeline is accepted only with a certificate from that timeline. A replica that catches up was sent one certificate in 32 blocks, so
it could lack the last ones before a recovery. A restored cluster has the old one's blocks, but not its branch points. The error left out that the announced height may need an index.

## Fix

A peer that catches up is always sent the last certificate of each timeline. A cursor that follows a restored block is accepted if it has that block's tag, or none.
The error and the runbook say to give the announced height together with the index.

## Test

`a_rebuilt_replica_accepts_a_cursor_that_the_recovery_kept` and `a_cursor_from_after_a_recovery_outlasts_a_restore` in `crates/cli/tests/operating/after_recovery.rs`.

## Cost

One more certificate for each recovery that a replica catches up across. After a restore, a reader that was still behind the old cluster's recovery, but already had
a cursor from after it, is refused and must use the index that the error gives.

After a second recovery, the announced height with the index zero is still refused, since it cannot be told from a cursor of the first timeline.
