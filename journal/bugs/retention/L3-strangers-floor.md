# L3: Another disk's floor deleted the history

**Status:** fixed.

## How it showed

`history-manifest` or `history-floor-H` of another cluster was copied into a data directory. The replica deleted its blocks up to that height, stored
no new ones below it, and was called healthy.

## Cause

Neither file named an owner, and a start took the highest floor that it found.

## Fix

Both files name their cluster, their replica and the history's salt, which is drawn anew for each data directory. A start or a salvage that finds another
cluster's or another replica's, or two that disagree on the salt, exits with 78, names the file and changes nothing. The salt catches a file from the
same replica's disk before a rebuild. A restore names no replica, and the first start fills that in. A directory that is moved whole is unaffected.

A floor file that is empty or damaged may be anybody's, so it is ignored. The other file still holds the floor.

The files `timeline` and `cut-log-end` had the same defect, and now name their owner too.

## Test

`strangers::` in `crates/node/tests/workers`.

## Cost

The four files have new formats. To give a replica another's history by hand, copy only the numbered files.
