# A copy whose sync had failed counted as stored

**Status:** fixed.

## How it showed

An independent test of the operator's tools failed every sync of one copy's directory of packs. `archive --once` exited with 0.

## Cause

A file is renamed before its directory is synced. So the object was listed and could be read, and the next write cleared the location's failure.

## Fix

The archiver remembers each copy whose write failed, and counts it only once it has been written again. Before the floor passes an object, it also syncs that object's directories, since an earlier process may have been killed after the rename.

## Test

`check/cases/archive_counts_a_copy_whose_sync_failed.py`. No test kills a writer between the rename and the sync.

## Cost

Up to four syncs of a directory for each copy of each object that the floor passes.
