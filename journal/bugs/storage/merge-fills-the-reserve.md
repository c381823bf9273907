# A merge filled the reserve, and stopped every replica

**Status:** fixed.

## How it showed

An independent case, `merge_fills_the_reserve_and_stops_every_replica`, left three disks nearly full while a skip index was due. Members were refused in time, but the merge took the last byte of each. All three exited, and again after each restart.

## Cause

Only snapshots asked how much room there was. A merge and the rebuilding of the index of ids did not, and a full disk in a merge's own file was fatal.

## Fix

Each review of the disk tells the history how much is free above the reserve, and a start tells it that nothing is.

- A merge begins only if a quarter more than its children's indexes fits, beside what other merges have yet to write. It is given up, highest level first, as soon as its rest no longer fits. So it never brings the disk down to the reserve.
- A full disk in its own file, as under a quota, puts it off until the next seal.
- Sweeps beyond those that appended ids pay for take their bytes from the room, step by step. The loader stops at 48 million pending ids, so its memory stays bounded meanwhile.

## What was ruled out

- Catching the error alone: the log may meet the full disk first.
- Giving up only once the room is low: members would be refused for a cache, until the next review.
- Stopping all sweeps on a nearly full disk: one whose floor keeps rising can stay so for ever, and its pending ids would have no bound.

## Test

`crates/store/tests/history/room.rs`. The case itself takes three disks of 900 MiB and three minutes, so it is not in CI.

## Cost

On a disk that is nearly full, lookups read more indexes. A quota that the free space does not show can still be met by the log first.
