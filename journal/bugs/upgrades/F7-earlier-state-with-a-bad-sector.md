# F7: A bad sector in an earlier state stops an upgrade, and the error forbids the remedy

**Status:** fixed.

## How it showed

On a simulated disk, `builds-snapshot` or one of the files `builds-snapshot-*` had a bad sector, and every start of a new build failed.
The error named no file, said "Delete no file yourself", and offered to copy the directory or to delete history for good. Nothing is lost.

## Cause

It is that of [J12](J12-spared-file-with-a-bad-sector.md), whose fix named the remedy only for the spared blocks. The check also reads these states, and no build mends them either.

## Fix

The error names the file, and says that it may be deleted. The start still stops, so that a passing error excuses no wrong verdict. It gives no such advice for a snapshot that the replica starts from.

## Test

`a_start_that_cannot_read_an_earlier_state_says_that_it_may_be_deleted` in `crates/node/tests/workers/builds.rs`.

## Cost

None.

## A second engineer's attack

A new build was started in 2,460 cases. Each had one bad byte, at one of about forty offsets, in each file of some subset of four earlier states, on a disk that had room or was full. The advice of each error was followed, and every start then succeeded.
A snapshot or a layer that cannot be read stops the old build too, and its error rightly does not advise deleting it. The fix held.
