# Freeing a full disk

**Status:** partly replaced by [one-floor](one-floor.md).

**Summary:** Retention runs before a start writes anything, and records its floor by a rename.

**The problem.** The runbook said to set a retention and start again. But a start writes to the log and the history before the archive worker first
runs, and retention itself wrote a manifest before it deleted anything. With no byte free, the replica exited with 74 again. All seven disks fill
together, so the cluster stayed down.

| Option | | |
|---|---|---|
| A ballast file that the operator deletes, as CockroachDB has | It must be sized for the replay, works once, and has to be made again afterwards | no |
| A command that prunes a stopped replica | A second way to delete history, with its own checks | no |
| **Retention runs first at each start, and needs no space** | The setting and the runbook stay as they were | yes |

Only the last was built. The floor must be durable before anything below it is deleted, or a crash would leave a gap that the replica tries to fill
for ever. So the floor is first recorded by renaming an empty file, `history-floor-HEIGHT`, and the manifest is written once the segments are gone. A start
judges age by its newest snapshot, and deletes nothing above that.

Since deleting now comes first, so must the checks that the directory is this replica's: the snapshots' cluster and rules, and a reading of the whole log. Checking only
the log's first frame was not enough: a build that could not read the rest had already renamed a file of the history.

**The tests.** `crates/cli/tests/operating/full_disk.rs` fills small tmpfs volumes to the last byte, under one replica and under all seven. It follows the runbook's
retention twice over, with four killed starts each time, and its copy to a larger disk, with an interrupted copy. The volumes need a private mount namespace,
and the tests say that they were skipped where there is none. `a_retention_frees_a_disk_with_no_byte_left_wherever_the_start_is_interrupted` cuts the power at every disk
operation of such a start.

**What is left.** A rename may need space on a copy-on-write file system, and on ext4 if the directory's block is full. Only tmpfs and the simulated disk were
tried. A disk that the log and the snapshots fill by themselves cannot be freed by retention.
