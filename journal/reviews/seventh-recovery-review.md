# A seventh review of recovery

**Summary:** The old cluster's history could replace a restored cluster's own, and a power cut could strand blocks. A start now checks every file first, and continues its log from the history.

It attacked [the timelines](../decisions/timelines.md), the start's copying of [blocks that only the history has](../decisions/kept-tails.md#blocks-that-only-the-history-has), `recover`, `restore` and `backup`,
and how they meet [the new election](../decisions/succession.md). Each finding came with a failing test, in `crates/cli/tests/operating/after_restore.rs` or `crates/node/tests/workers/stranded.rs`.
None changes a balance. The first cannot be undone, so this review is not the last. All are [fixed](#the-fixes).

| Finding | It needs | Harm | Cause | Test |
|---|---|---|---|---|
| **The old cluster's history replaces a restored cluster's own.** A statement showed 30 payments that had been given up, and 69 of the 100 that had settled. A settled number was `too old`, `status` said "healthy", and a whole backup failed | Two mishaps: a restore, and the old disks' `history-*.blocks` copied in. No file need be overwritten | **Cannot be undone** once the logs are compacted, if it was done on every replica. A payee that believes its statement loses money | `Origin::is_left_out` passes every block of another cluster, at any height. Only those below the genesis are inherited. `require_own` looks at the newest block alone | `the_old_clusters_history_does_not_replace_…` |
| A start that does refuse such a file has already deleted its own blocks, and says "Delete nothing" | The same two | The same | `History::open_at` drops overlapping blocks before `require_own` runs | `a_start_that_refuses_the_old_clusters_history_…` |
| **After a power cut, a sound disk has blocks that no salvage reaches.** `recover` then goes no further, and the only way that it names gives up the whole disk | Two: a lost majority, and a power cut at a survivor whose history is ahead of every log. That is a window of one sync, and 35 of 200 such cuts did it | No way out that keeps the disk. If it is the only survivor, all since the last backup is lost. Nothing is deleted | The cut leaves a hole in the history. A start and a salvage both stop at it, but the last block behind it counts as stranded | `a_power_cut_leaves_no_block_that_…` |
| The same, if the history ends between two certificates and the log is gone | Three: a lost majority, the best survivor's log lost, and a crash in mid-append | The same | A salvage ends at a certificate, and a disk that went back copies nothing from its history | `a_salvage_leaves_no_block_stranded_…` |
| A verified backup cannot be restored | Two: the operator retires nearly all of its own clients, and a restore | The backups since then are useless to this release. A fix would make them good | `restore` draws a free client number at random | `a_backup_is_restored_although_…` |
| A restored cluster is still bootstrapped without its history | Two: a restore, and every replica started a second time on an empty directory | Neither. Old retries get no answer, and `status` shows the gap | A second start counts as a rebuild, although the cluster does not exist yet | `a_restored_cluster_is_not_bootstrapped_…` |
| An intact disk still needs a salvage | Two: a lost majority, and a crash within one sync of a change of leader | Neither | The history's blocks are copied only if they follow the log's end, and not if they replace it | `blocks_that_only_the_history_has_replace_…` |

The first two rows have one cause. The three about stranded blocks are one class, and `recover` lacks a way to give up
only the blocks that cannot be reached.

Until they were fixed, three statements were false:

- `docs/operating.md`: a replica that finds files of another cluster "uses none of them".
- `docs/guarantees.md`, promise 1: an outcome and its receipt survive. Putting files back is not among its exceptions.
- The same page: going on from the best disk "keeps every final block that a remaining disk can replay".

What held, by reading unless a test is named:

- **Terms across timelines.** Entering a timeline drops the voter with its stored votes, and the peers' heartbeats with their pre-votes. A held message keeps the timeline in which it was addressed.
  So no pre-vote or ballot crosses over.
- **Votes of an earlier life.** A ballot names the end of the candidate's log, so it cannot count once that log has taken a barrier. A recovery round moves everybody past its term.
- **Two runs of `recover` at once** cannot both get a majority that makes blocks, since a replica that holds a block of one refuses the other's order.
- **A start's copying** takes only blocks that the timeline admits, raises the term with them, and is checked by the replay. No way was found to make it change a balance.
- **Backups of two timelines** are refused together, whether they overlap or adjoin.
- **The operator's keys after a restore.** The revoked one is refused as revoked (`an_operator_whose_key_was_replaced_…`), and the last one cannot be revoked by repeating old commands.

Seen, and not tested: if the last backup went beyond the kept height, each increment to it fails as "not sound". `docs/backup.md` now says what to do.

## The fixes

**Check first, then change.** `Lineage::check` reads the history's files and changes nothing, and both a start and a salvage call it before they open the history. Opening no longer
knows about timelines. Another cluster's block passes only if it lies below all of this cluster's, and if its file bears this cluster's signatures, as `restore` leaves them.

| Option | |
|---|---|
| Pass the height of the restore | A start that has a snapshot reads no genesis. And the old disks' blocks below that height would still displace the same blocks under the new signatures, and so spoil their receipts |
| Check a certificate in every file | Four signatures and a read of 32 MiB for each, and a year has a million files |
| **Check one in each unsealed or overlapping file, and in the highest that is inherited** | Chosen. A start reads each index's head and each unsealed file twice, and a restored cluster's reads one more file. That was not measured |

**Continue the log from the history.** A start takes the history's blocks wherever their chain joins the log above its last certificate, on any disk, and in place of a stale end.
It takes up to 256 MiB, since it holds them in memory. So `salvage` stays, for a disk that has lost its snapshots, and so does `stranded`.

What lies behind a hole cannot be executed, and cannot stay either, since the next timeline would put other blocks at those heights. A replica whose log is sound never signed it, so the start renames those
files to `cut-history-*`. On a disk that has lost something they may be a last copy. There `recover` names them, and `salvage --give-up-unreachable` gives up those alone, with what was cut off the log and
a log that no snapshot leads to.

**The rest.** `restore` takes a client beside a retired span, with numbers far from any in use. A disk that was never given the restored history can be rebuilt, but not bootstrapped. And
`status` no longer counts the time for which a dispute withheld a header as a sync.

## What is left

- `history-manifest` and `history-floor-*` name no owner. If those of another disk are copied in with no file of blocks, or are left behind, a higher floor makes the replica drop its own oldest blocks. Since fixed, as [L3](../bugs/retention/L3-strangers-floor.md).
- A sealed file of the old cluster that lies below the restore, fills a gap exactly, and is not the highest, is taken. Its blocks may be the right ones, but their receipts bear the old signatures. Since fixed, as [L11](../bugs/recovery/L11-history-put-back.md).
- A file of another cluster with no certificate at all is judged by its heights alone. Since fixed, as L11 too.
- The two cases in [timelines](../decisions/timelines.md).
- A log that is cut short cleanly, across a restart that took no new generation, passes for sound. It counts among the three disks that go back unnoticed, and what lies behind a hole in its history is set aside unasked. Since fixed, as [L7](../bugs/storage/L7-log-cut-short.md).
- A sound log's disk no longer tells `recover` of the blocks behind a hole. The command then says only that the lost disks may have certified later ones.
