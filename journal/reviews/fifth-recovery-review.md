# A fifth review of recovery

**Summary:** Files that were left out of a recovery spread from one replica to the others.

It attacked the start's new handling of files that were left out of a `kestrel recover`, and checkpoints that are read on another thread.
Each finding needs a lost majority, and then an operator who puts old files back on one replica. The guide forbids that, but promises that the replica then exits with 78.
The tests are in `crates/cli/tests/operating/left_out.rs`.

| Finding | Cause | Test |
|---|---|---|
| **One replica's left-out snapshot replaces the whole cluster's ledger.** Payments that settled in the new timeline vanish, the abandoned ones return, and backups no longer verify. On other runs the cluster stalls, or some replicas serve nothing | A disk in doubt starts, and offers its height and its snapshot to its peers. A peer that restarts compares only heights, installs that snapshot over a log of a later term, and is then trusted by its boot marker | `a_left_out_snapshot_on_one_replica_…`, and `a_damaged_left_out_disk_that_is_copied_back_…`, which needs no interrupted rebuild |
| A replica serves left-out history, and `status` says that all is healthy. A lookup says `settled` of a number that was refused, and a statement shows payments that were given up | A start holds only the newest header of the history against the log, and only as far back as the log reaches | `left_out_history_is_not_served_…` |

The first two tests pass with the `boot.rs` that refused such a disk. The third fails with either.

What held:

- Checkpoints were read as chunks and as deltas, and released, while blocks streamed and were undone, redone, made final and proved. None differed from its header in 570 runs
  of 90 seeds. With the fix of the last race taken out, that test fails in 8 runs of 8.
- Two runs of `kestrel recover` at once undo each other's orders until both time out. A third then succeeds, and nothing was lost in six trials.
