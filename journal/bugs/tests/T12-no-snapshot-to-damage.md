# T12: a test damaged a snapshot that was not there yet

**Status:** fixed.

## How it showed

`disks_are_repaired_replaced_and_moved_as_the_runbooks_say` failed once on four crowded cores. Its script found no file `snapshot-0*`.

## Cause

The test was wrong. It assumed that a hundred payments lead to a snapshot, which is due every ten blocks. They are sent without waiting, so a busy machine puts them in fewer blocks. Snapshots are also saved in the background.

## Fix

Before a mishap that needs a snapshot, the test goes on paying until each of the affected replicas has one.

## Test

The test itself. With a snapshot every 300 blocks it failed in the same way before the change, and passes with it.

## Cost

None.
