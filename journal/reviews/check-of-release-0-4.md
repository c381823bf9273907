# The check of the redesigns of release 0.4.0

**Summary:** Aimed cases found ten bugs, of which four paid twice or used one credit twice. All are fixed. No record of clients under faults showed a lost payment, a second one or a wrong answer.

The check was independent of the code. It read each design before it was built, then read the code as it arrived, and aimed cases at it on real processes. [Another page](five-arguments.md) reviews the stated limits.

## Findings

| What happened | Case |
|---|---|
| The command of 0.3.0 paid CSV with no name after rules 4 were activated. The upgraded command paid a respelt row again. | `unnamed_file_sent_under_rules_4_is_paid_again.py` |
| So it did under rules 3, if a spreadsheet had written the id as a month of another language. | `unnamed_file_with_a_foreign_month_is_paid_again.py` |
| A file that was cut inside its last UUID had the right total, and paid that row under another id. | `file_cut_in_its_last_uetr_is_paid_twice.py` |
| A member spent a credit of the last close, withdrew its own money, and was then paid that credit at the central bank. It ended in debt, over a cap of zero. | `spent_credit_is_paid_out_past_the_cap.py` |
| A second proposal of a settlement model took effect again. | `second_proposal_of_a_settlement_model_takes_effect_again.py` |
| A split reference in a short row paid another account, with the right total. | `split_reference_in_a_short_row_pays_another_account.py` |
| `restore` took voters that hung for gone. With stopped voters on other machines, it said only that an older archive held nothing later. | `restore_passes_over_voters_that_it_has_not_read.py` |
| Once the floor had passed a restore or a recovery, no file could be sent at all. | `new_file_is_too_old_after_a_restore.py` |
| On such a ledger, 0.3.0 could not pay with a time as `since`, although the table had forgotten nothing. | `previous_release_pays_nothing_by_time_after_a_restore.py` |
| An old operation got a new refusal, so 0.3.0 took the replica for broken and retried without end. | `previous_release_cannot_read_a_refused_settlement.py` |

Two of them lay where two designs met: files and `since`, and orders and settlement models. Neither design was wrong alone.
[A second review](files-and-settlements.md) showed that the first fixes for respelt ids and split texts were too narrow.

## What is left

- CSV is refused if a text stands between `amount` and `to`, and a later cell is a number. That holds even if every cell is quoted, or `to` is an IBAN, where no other reading is likely. Release 0.3.0 paid such files. The changelog has the step.
- `restore` cannot see a stopped voter's disk on another machine. It names that voter, and still exits with 0.
- A renamed pain.001 is paid again if it is really a copy without its first payer's rows, and its ids have changed. The refusal warns of that. This was run for a pacs.008, which can no longer be renamed, and only read for a pain.001.
- With two dead candidates, five voters need three vouches after a blackout. `kestrel status` says so.

## The record under faults

Seven voters and observers ran behind a packet switch, under overlapping faults. Those were kills, reboots, pauses, cuts, emptied and old disks, stuck syncs, wrong clocks, blackouts, changes of the voters and rises of the floor.
Every call and its end were recorded, and held against a separate model that replays the log.

| Build | Run | Calls | Faults | Verdict |
|---|---|---|---|---|
| `1840b55d`, before the redesigns | The upgrade from 0.3.0, its rollback, and the activation of rules 4 | 84,965 | 45 | holds |
| The small table of ids, before its fix | A full table | 41,911 | 42 | **broken, as expected:** 18 ids were paid again under a new number |
| Ids and rules | A full table, and a net currency | 52,281 | 45 | holds |
| Ids, rules and history | A full table, with signatures | 86,582 | 52 | holds |
| `112672b7` | The upgrade, its rollback and the activation | 97,531 | 67 | holds |
| `447c4fbe` | A full table, a net currency and frequent snapshots | 100,008 | 56 | holds |
| `f60f6b2b` | Growing and shrinking, through eleven epochs | 35,490 | 83 | holds |
| The new rule for restored machines, as first written | The upgrade and its rollback, with power cycles, moves and machines that are paused with their clocks | 17,434 | 63 | holds |
| The same, a little later | Those faults and bad links, on three voters at a time | 29,184 | 83 | holds |
| The same, merged with `f60f6b2b` | The upgrade, with those faults and lost disks | 49,256 | 73 | no wrong answer, but **a replica panicked** |
| The same again | | 49,881 | 74 | no wrong answer, and one false objection |

The last four runs are of [a change that was not yet merged](../decisions/doubt.md).

The panic was the rig's doing. Two faults overlapped, so it set the monotonic clock of a running process back by 12 s. The replica exited with 70 in `Path::hear`, which has not changed since 0.3.0.
The judge also reported a stall in that run, for the time after the load had stopped. The rig now keeps those two faults apart, and the run was repeated.
The repeat objected to an error of `feed --follow`, because the recorder had cut off the words "not yet known" at its start. It was not run a third time.

The second run shows that the judge can see a second payment. It also objected to three things that were errors of the load or of the judge, which were then corrected.
The judge allows a repeat its true outcome just after the floor has passed it, as the manual now does.

Nothing was really synced, so no run lost an unsynced write. None had a recovery, a restore, an archive, a prefunded currency or a machine that was restored with its memory.

## Other checks

- 231 of the Python tests of 0.3.0 passed with that release's client and command, against replicas with the new ids and rules. The ten of its minimal client were not run properly, since its script was missing. Ten files of its tests were not run.
- With three of seven down, the other four went from 0.3.0 to the new rule for restored machines and back, in turn and all at once. They served after each step, with no vouch.
- A ledger of 0.2.0 went through 0.3.0 to this release. Its first starts were killed while they made the indexes again, and it was then rolled back and upgraded once more. Every repeat and search that was sampled was answered rightly.

## The changed tests

The changes to the cases of files were read line by line, and are as strict as [their page](changed-tests/names-and-totals-of-files.md) says. Each case of damaged CSV demands that its sound twin pay.
Three cases in which 0.2.0 pays first hold by a refusal, and have no twin of their own: `references_that_lost_their_zeros_are_paid_again`, `local_time_hides_another_customers_old_payment` and `structured_reference_hides_another_customers_old_payment`. `files_of_the_previous_release_are_paid_once` pays such files with `--late`.

The changes to the outside check were read too. Its judge now demands `history_missing` for an unknown offer, and no end of that offer before the call. That is as strict as an answer with no place allows.
Of the other changed tests, only the pages that describe them were read.
