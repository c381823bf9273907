# Tests that changed when history came to be given up only by name

**Summary:** `floor raise` and `restore` must now name what they give up, and an archiver's key is bounded.

| Test | Change | Why it is as strict |
|---|---|---|
| Each caller of `floor raise --yes` | It passes `--give-up` with the blocks below the new floor. | The same floor is set at the same moment. |
| `blocks_that_every_replica_lacks_are_called_lost_until_the_floor_passes_them` | It takes the backup that `status` now advises, and runs the advised command unchanged. | It no longer adds an option to the advice. |
| Cases that restore an archive | They pass `--ends-at` with the archive's own end, by `ending`. | Every comparison still runs, so a refusal still has the cause that the case is about. |
| Cases, `lab::cluster` and the storm that go back to a backup on purpose | They pass `--give-up-after`. | Those restores only warned before. A forged backup is given the option too, so that only its forgery can refuse it. |
| Tests whose archiver keeps nothing, or seconds | The archiver has the operator's key, and the mock store is stated to replicate. | The same floors rise. The archiver's own key is tested under `retention_mib = 1`, in four tests and two cases. |
| `archiver_never_reads_its_new_signing_key.py` | The key that is replaced is the operator's. | The old key can still read and cannot raise the floor, as before. |
| `recover_overlooks_an_archive_that_is_not_listed.py` | The archiver also runs once before the surviving disk stops. | The old history is kept, and still fails, as `recover_cannot_know_of_an_archive_that_began_later.py`. |
| `restore_cannot_tell_that_the_only_archive_is_short.py` | It is a script of its own, and also removes the list of archives. | It demands a refusal without `--ends-at` and with the true height, and that the whole copy is restored. |
| `rehearsal_without_the_operators_certificate_is_refused.py` | It is deleted, since a rehearsal is no longer guessed. | `restore_beside_a_running_cluster_gives_up_its_payments.py` covers a missing certificate. |
| `restore_of_a_backup_overlooks_the_archive.py`, `a_restore_compares_the_archives_end_with_what_else_is_known` | What passed with `--ends-at`, or with a warning, must now be refused. | They demand more. |
| `blocks_that_expired_while_a_replica_was_down_do_not_count_as_lost`, and two unit tests of the migration's floor | They demanded a floor above the gap. They now demand that the blocks below it reach a backup, and that naming the gap makes the cluster healthy. | The old blocks are verified in a backup, where they were only found as a file. |

A reviewer who wrote none of this read the changes to the cases and under `crates/*/tests`, and found them as this page says. That reviewer ran none of them for this, and read neither the deleted cases nor the simulator, the outside check or the unit tests. `ending` and `giving_up` take the height from the program itself, so only the cases that state a height check that it is right.
