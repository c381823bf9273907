# W11: a release that was rolled back served on results that it could not reproduce

## How it showed

A faulty release ran on every replica, and certified other hashes of requests. It was rolled back after a snapshot had passed the last of those blocks. The old release served, and
added results of its own. From then on neither release could take a whole backup, and putting the faulty one back stopped every replica.
A test had met this once, and had been made to pay again whenever its last block was at a snapshot.

## Cause

A start checked its snapshot and replayed the blocks above it. Nothing checked the blocks below.

## Fix

The file `builds` in the data directory lists the builds that have run there, each with the height of the snapshot that it started from. A build that finds that others have run since it last did
computes the hash of the requests and outcomes of every block that they added below the snapshot. If one differs from its header, it exits with 65 and says to put back what last ran.
A build that is new to the disk checks all that the last build added, or only the last 1,024 blocks if it is of a later release.
At first every new build checked only those. A review found that this missed an old release that was built again.

## Test

`bad_release::what_a_majority_certified_on_a_bad_release_stands_and_that_release_goes_on`, in `crates/cli/tests/operating`. It no longer avoids a snapshot of the last block, and has a case that makes sure of one.

## Cost

Each start hashes its own program. A rollback, or another build of the same release, reads all the history that the last build added, before the replica serves. That time has not been measured at full size. The data directory has one more small file.

## Still open

The blocks below the snapshot are hashed again, but not executed again, since the state from before them is gone. So a release that gave wrong *verdicts* there, and hashed them rightly, can still be rolled back
unnoticed; `kestrel audit` finds it. A fix would have to keep a snapshot from before each upgrade. No test shows this, because a faulty release can only be made by changing a hash's label in the built program.
A build that is new to a disk misses a wrong hash from before the last build began there, and a later release misses one that lies more than 1,024 blocks down.
`a_later_release_notices_a_wrong_result_far_below_its_snapshot` shows that, and is expected to fail.
