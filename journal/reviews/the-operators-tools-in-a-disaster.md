# A check of the operator's tools and the disk

**Summary:** Tests on real processes found eleven faults. In eight, `recover` or `restore` gives up a payment unasked although it has the evidence, which refutes a stated limit. One stops every replica when the operator makes room on full disks. Power cuts and torn writes lost nothing.

## Finds

Each case failed in at least three runs of three, and held with `--control`.

| Finding | Cause | Case |
|---|---|---|
| `restore` says that no later request is on disks that were copied one directory too deep, or in part, and gives their payments up | `Survey::make` takes any directory that is not empty for the disk | `restore_takes_a_misplaced_copy_for_the_disk.py` |
| Room that is made while a snapshot is written on short disks stops every replica with 74. Release 0.4.0 does it too | The snapshot keeps its cap, and `is_out_of_room` forgives that error only on a short disk | `room_that_is_made_during_a_snapshot_stops_the_replica.py` |
| `recover` overlooks a second archive | One known location answers for all marks | `recover_overlooks_a_second_archive.py` |
| So does `restore` | Likewise | `restore_overlooks_a_second_archive.py` |
| `restore` overlooks a stopped observer that the profile lists | Only voters count as unseen | `restore_overlooks_a_stopped_observer.py` |
| With an older profile, `restore` overlooks a voter that the backup names, and `recover` a running observer that the disk names | Both take the roster from the profile | `restore_overlooks_voters_that_its_profile_predates.py`, `recover_overlooks_an_observer_that_its_profile_predates.py` |
| `recover` takes a copy that ends below the floor for the archive | `last_lost` asks only whether it ends above the disks | `recover_takes_an_abandoned_copy_for_the_archive.py` |
| `recover` overlooks the archiver's mark in the log that it keeps | `is_archived` reads only the final state | `recover_overlooks_the_archivers_mark_in_the_log.py` |
| Retiring the operator's high clients erases that mark | `is_used` is false for a retired client | `retirement_erases_the_archivers_mark.py` |
| `archive fill` never gets below a damaged pack, and fills nothing if a pack above the last snapshot is gone | `Reader::fill` and `Reader::open` fail there | `fill_stops_at_a_damaged_pack.py` |
| `archive fill` calls an empty disk's history whole | A history with no end has no gap | `fill_calls_an_empty_disk_whole.py` |

## Two stated limits

**"`recover` or `restore` gives up payments without naming them": refuted.** The three examples that it lists stand, but its argument is that the commands cannot see what holds the payments. In nine cases above the operator says nothing false, and the evidence is in the profile, the backup, the surviving disk or the directory that was called compared. The misplaced copy is also a far plainer way to that harm. What may remain a limit is a disk that is wrongly named as lost, and an archive of which nothing that is left shows a trace.

**"A replica wins one term twice": not refuted.**

- No plainer way was found. On three and five replicas with slow syncs, 190 winners of an election were killed at once or within 100 ms. 115 came back on a disk from before that election, 57 of them with its boot marker too, and the others on their own disk or an empty one. None of 392 terms was won twice, and balances and sampled repeats were right.
- No live memory was restored, so the limit's own run was only read. In it the candidate has no evidence when it counts the vote.
- By the code, the wording is too narrow. `count_votes` keeps a majority's votes in memory until the candidate's own sync ends, so a snapshot in that time needs no vote to be on its way. The harm is that of a restored leader.
- By the code too, a follower does not compare a block with the one that it holds at the same term and height. That could expose the rivals sooner, but not prevent the second win.

## What held

- **530 power cuts and 120 kills** in five runs on one and three replicas, with 23 million ids and up to six volumes. Unsynced data lost its tail or single sectors, and a directory's unsynced names were undone together or singly. Cuts were aimed at drafts of the index of ids, of heads and of snapshots, and some came during a start or after syncs had hung. Three runs raised the floor, and two changed between 0.4.0 and this build at random. All 4,584 repeated batches got their first places, the balances matched, and each final backup passed its audit. No cut tore a draft of heads.
- **44 rounds of a suddenly full ext4,** with restarts on the full disk, some without the index of ids, the heads or the newest indexes. Every start ran, and no answer was wrong. Two other runs ended early because their disks were too small for the load.
- **`archive fill`** of part and of all of a history, above a floor, after a change of the voters, a recovery and a restore, and after 25 kills.
- **`recover --cut` across closes and settlements,** in five settings of net and prefunded currencies. The trial balances added up, and the backups and the archives passed their audits. The return of a payment or an offer that the cut had undone did not settle.
- **Three voters, an observer with the archive and two archivers, each changing between 0.4.0 and this build,** for 228,000 payments under a rising floor. No old payment was found wrongly, and both releases passed both archives.
- **A log that is damaged in its middle** is named by `recover` and `restore`, also after the replica has started and set the rest aside.
- **Every file that these commands make was synced at their exit:** `backup`, `archive`, `scrub`, `fill`, `salvage`, `restore`, `recover`, `observer add`, `roster change` and those for keys and certificates. The command line's client numbers are the exception.

## Leads that were not followed

- A cut can refuse the record of a settlement that the central bank has made, and its position is then due again. A refused record of 1,777 left 1,000 open, and a cut close made a whole day due under the next date. A recovery that loses such a record must do the same. Neither the runbook's step 6 nor the command mentions settlements or withdrawals that were paid out.
- An archiver that has reported and is then rolled back to 0.4.0 reports no more, so the other's floor waits. The message advises only catching up, or revoking its key.
- `restore` does not notice that every disk which it has compared ends before its source, although a majority must reach that. This comes from reading.
- A cut keeps an archiver's report, which may speak of blocks that the cut replaces. This comes from reading too.
- Not tried: power cuts on a real file system, a disk slower than the budget's least rate, and slices of the index that split during a power cut.
