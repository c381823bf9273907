# W11: a release that was rolled back served on results that it could not reproduce

**Status:** fixed.

The check at a first start is deleted. [The archiver](../../decisions/archive.md) executes every block before the floor may pass it, and raises an alarm. The release still serves.

## How it showed

A faulty release ran on every replica, and certified other hashes of requests. It was rolled back after a snapshot had passed the last of those blocks. The old release served, and
added results of its own. From then on neither release could take a whole backup, and putting the faulty one back stopped every replica.
A test had met this once, and had been made to pay again whenever its last block was at a snapshot.

## Cause

A start checked its snapshot and replayed the blocks above it. Nothing checked the blocks below.

## Fix

The file `builds` in the data directory lists the builds that have run there, each with the height of the snapshot that it started from. `builds-snapshot` keeps the state at which the last of them began.
A build that finds that others have run since it last did executes again, from that state or the genesis, every block that the last one added below the snapshot. For the other blocks that it has not seen, which are all
if it is new to the disk, it computes the hash of the requests and outcomes. If a header comes out otherwise, it exits with 65 and says to put back what last ran.

At first a new build checked only the last 1,024 blocks, and only their hashes. That missed an old release that was built again, a wrong hash further down, and every wrong verdict.

A review found that a passing read error switched the check off for good (V3). A start that cannot read what it must check now fails (`a_read_error_during_the_check_does_not_excuse_a_wrong_verdict`).
At first any kept file beside any gap caused that, and a read error exited with 78, which is not restarted (R5 and R6: `an_unrelated_kept_file_and_a_gap_do_not_stop_an_upgrade`,
`a_read_error_during_the_check_is_a_failure_of_the_disk`).

The check at first ended at the first block that was gone. So under a retention it executed nothing once a release had run for longer than that, and nothing on a rebuilt disk.
A replica now copies some of its snapshots, fetched ones too, to `builds-snapshot-HEIGHT`. It keeps four at most, spread over the heights that it retains. Where a block is gone, the check goes on from the next
of those, or from the older snapshot. Retention does not wait for them, and a copy that fails is left to the next snapshot.

That still left the blocks between the floor and the next state unchecked, up to the oldest quarter of the history. So a running replica now *spares* the segments that retention takes: it renames each file of blocks to
`builds-blocks-FIRST-LAST`, and keeps those, with the last state below the floor, until retention has passed the next state. The check executes from that state through the spared files into the history.
These files are no part of the history, so its floor, its size, its answers and the retention clock are as before. Had retention itself waited for the next state, all of those would have changed.
Blocks are spared only while the disk has 2 GiB free and a quarter of the history's size besides.

At first a start that applied retention spared nothing, and neither did one that finished what a crash had interrupted. With tiny segments, a review found the oldest blocks unchecked after 1 of 34 clean stops and 11 of 47 kills.
A start now asks for each segment whether the disk has that room. So on a full disk it deletes until there is, and spares the rest. A quota need not show in the free space, so a start under a retention first writes
a probe of 1 MiB. If that does not fit, it spares nothing and removes all that was spared. A start or a worker that fails for want of space removes the spared files too, so they cannot keep a replica down.
The same runs then found no such blocks in 44 checks after clean stops, and in 43 after kills and stops.

## Test

`bad_release::what_a_majority_certified_on_a_bad_release_stands_and_that_release_goes_on`, in `crates/cli/tests/operating`. It no longer avoids a snapshot of the last block, and has a case that makes sure of one.
Beside it is `a_later_release_notices_a_wrong_result_far_below_its_snapshot`. For verdicts, see `a_wrong_verdict_…` and `the_check_goes_on_above_a_gap_and_above_a_damaged_state` in `crates/node/tests/workers`.
For the spared blocks, see `a_wrong_verdict_is_noticed_in_the_oldest_block_wherever_retention_stands` and the tests after it, such as `a_start_spares_what_it_takes_as_soon_as_it_has_room` and `a_crash_at_any_point_of_retention_hides_no_wrong_verdict`.
[`wrong_results_go_unnoticed_without_an_archiver.py`](../../../check/cases/wrong_results_go_unnoticed_without_an_archiver.py) shows that nothing notices without an archiver, and is expected to fail.

## Cost

Each start hashes its own program. **The first start after every change of build takes time in proportion to the history**: it executes all that the last build added, and reads the rest, before the replica serves.
It took 0.32 s for 1.5 million transfers on a tiny ledger, which at 60,000 a second is at best nine hours for each month. It has not been measured at full size. The replicas hold the same blocks, so the [upgrade guide](../../../docs/versions.md#upgrading) says how to check on one and spare the others.
The data directory holds five more snapshots, and a sixth while it is copied. Under a retention, a whole snapshot is written four times in each retention period, and the first start of a build
now executes most of the history that it used only to hash.

Under a retention, a disk that has the room also holds one more state, and up to about half as many spared blocks as kept ones ([J10](J10-spared-blocks-outgrow-the-history.md)), or more while retention first sets in. With `retention_mib` at 4 and real processes, they took from 0.1 to 1.4 MiB.
So a block stays on the disk that much longer than it is served, and the check executes it too. A quota that the file system's free space does not show must allow for that, and `KestrelDiskFilling` may fire sooner. An older release leaves these files where they are.

On a disk that has room, a lower retention frees the blocks since the last state only once it has passed the next. Under a quota with more than 1 MiB left, a replica may therefore stop once more before they go.
Each spared segment costs one more sync of the directory.

## Still open

A verdict can be checked only by executing its block, which takes an earlier state and every block since. So a wrong verdict that was hashed rightly still goes unnoticed in these places, where only `kestrel audit` finds it:

- In a block that is gone.
- In a kept block between a gap and the next state, or below the snapshot that a rebuilt replica fetched. No start can do better, since the disk holds no state that leads to that block, and a later state does not
  tell the values that were overwritten. The expected failure is `a_wrong_verdict_is_noticed_between_a_gap_and_the_next_state`.
- In a kept block below the first state, if the blocks under it could not be spared. That is so if the disk was short of room or at its quota, if a spared file was damaged, or if a crash interrupted the removal of a segment that had no index yet.
  It lasts until retention passes the next state on a disk with room. The expected failure is `a_wrong_verdict_is_noticed_after_a_start_has_freed_a_full_disk`.

No fix closes that last case and still frees a full disk. The oldest kept block can be executed only from a state at or below the floor, and a full disk may have no room for one, or for the blocks since.
To delete on up to the next state would drop history that the setting keeps.

Executing the blocks before the start deletes them, and saving the state afterwards, was tried in `a_state_at_the_floor_of_a_full_disk_helps_only_until_retention_takes_a_segment`. The wrong verdict is then noticed,
but only until retention takes one more segment, since nothing leads on from that state while the disk is short of room. To keep up, a replica would have to execute every block twice and write a whole state for each segment,
on a disk that is short of space. The start would also execute up to half of the history while all seven disks are full, and an interruption would lose the result. So it was not kept.

To refuse every start that cannot execute all kept blocks would stop each upgrade of a rebuilt replica, and to delete those blocks would lose history.

Two checks are possible and are left to `kestrel audit`, since each would execute the whole history: that of verdicts from before the last build began, which that build did reproduce, and that of verdicts
in the blocks that a rebuilt replica fetches, whose hashes it does check.

The check can also stop a sound release at one replica's bad copy of a block ([V4](V4-bad-copy-stops-a-sound-release.md)).
