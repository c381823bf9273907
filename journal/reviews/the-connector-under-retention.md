# The connector under retention, and six stated limits

**Summary:** Eleven storms with retention paid nothing twice, and every stream matched the ledger. The guard on instructions from before a recovery has three holes and two wrong answers, and it is off altogether after an outage of over a day. Three of six stated limits ignore evidence that the product has.

This was an independent test of commit 2d5012a28, on real processes.

## The finds

Each case failed in at least three runs of three, and held with `--control`.

| What happens | Cause | Test |
|---|---|---|
| **Refused JSON, messages and CSV settle** if the ledger is recovered or restored over a day after its last kept block. | `beginning` dates the recovery by blocks that were made while the date was in doubt. | `refused_instruction_settles_after_an_outage_of_a_day.py` |
| **A refused acceptance settles** after the restore of a `--recent` backup. | `unreconciled_acceptances` passes an open offer that lies below the floor. | `refused_acceptance_settles_if_its_offer_is_below_the_floor.py` |
| A refused message settles if the floor lands on a new block that keeps the backup's date. | `beginning` takes the recovery to be past retention. | `refused_instruction_settles_if_the_floor_meets_the_restore.py` |
| **A payment that was kept is called unpaid** after a restore, if it is JSON with a UUID and lies below the floor. | `unreconciled_rows` takes *too old* for *not recorded*. | `paid_instruction_is_called_unpaid_after_a_restore.py` |
| **A copy of a pain.001 under a new `MsgId` is paid at once** if one of its rows has a UETR. Only that row is spared. | `is_no_copy` claims the rows only if none has an id. | `copy_with_one_id_pays_its_other_rows_again.py` |
| The status of a settled payment is 404 beside an observer with the archive. | `standing` lets a second search's *not found* replace *too old*. | `status_of_a_paid_uetr_is_not_found_beside_an_observer.py` |
| A conflict in a pacs.002 names neither `after-recovery` nor the timeline. | Its explanation is cut at 105 characters. | `conflict_in_a_pacs_002_names_no_timeline.py` |

## The stated limits

| Limit | Verdict |
|---|---|
| An id is paid twice under a later `since` | **It stands for a bare id, but not for a message.** A pacs.008 with a new `CreDtTm` is paid again although its `IntrBkSttlmDt` ended before the floor (`message_with_a_forgotten_settlement_date_is_paid_again.py`). A retained return of the id is already used as evidence: that repeat was too old. |
| A file is paid again under a new name | **It stands for undated rows, and for new ids.** It does not stand for a pain.001 with the same date of execution, which next month's would not have (`copy_with_its_old_execution_date_is_paid_the_next_day.py`), or for a copy with one known UETR. The 20 hours also promise too much. A pacs.008 with no ids was paid again at once, and so was CSV in which a spreadsheet had rewritten a date, an accent or a space of one reference. |
| A copy of what an earlier command paid is paid again | **It stands.** Of 32 kinds of copy of a message of 0.3.0, eight were paid again, all within the stated terms. None that kept its `MsgId` was. |
| A refused request settles without its timeline | **It stands only for a bare number.** A payment by id carries a time from before the recovery, or the token of a lost block, and settles all the same (`refused_payment_with_a_since_from_before_the_recovery_settles.py`). That is a choice. Its exception for the connector and `file send` has the three holes above. |
| A deposed leader's attempt settles | **It stands.** Its case was run, and reading showed no evidence on the remaining disk. No other history was tried. |
| A refused name is paid from a logbook that is cut short | **It stands.** Its case was run. The Python logbook records a refusal before it returns it, so this takes a fault of the file. |

## What held

Three banks each ran two connectors on three or five replicas, for 22 minutes in all. The floor followed 6 to 70 s behind the present. Connectors were killed, stopped and paused. Replicas were killed, paused, emptied and all restarted together. No link was cut.
The banks sent JSON, arrays, pacs.008, pain.001, CSV, Python payments, answers, returns, recalls, their refusals and requests for a status. A third went twice at once, some through a `file send` that was killed, and others were repeated at any age.

| Storms | With |
|---|---|
| 2 | the trial rules' small table of ids |
| 2 | signatures, one of them with true times in `instructed` |
| 2 | signatures, and a connector and a `file send` of 0.4.0 at each bank |
| 1 | an upgrade from 0.4.0, and the activation of rules 5 |
| 1 | a recovery, after which three streams took back 63 events |
| 1 | files and arrays of up to 1,200 rows, and 39 net settlements |
| 2 | an observer with the archive, which was killed, paused and emptied |

- Of 43,000 instructions none was made twice, and all 120,000 outcomes that were checked matched the export.
- Each stream, resumed at random, had just the export's events, and added up to the balances. It also matched 195 statements of a day. Each camt.053 had the export's entries, which was not checked in the storm with a recovery.
- No new instruction was refused by this release's programs for its age. Those of 0.4.0 did that, and their errors were not judged.
- None of the 44 rows that the recovery lost was paid unasked.
- An instruction whose refusal was lost is too old once the floor has passed the recovery.
- 131 variants of two CSV files paid nothing again under their first names.

## Leads that there was no time for

- A short outage after which no majority of the clocks agree at first should misdate a recovery as a long one does.
- A logbook's program that learns of a refusal from its feed, after `submit` ended as unknown. The logbook then has no record of it.
- The status of a text id that CSV or a library paid should be 404, although the claim under it names the payment.
- After a recovery, the connector logs "Take back what you booked" with a cursor of its own search, which is not the hub's.
- The Rust library's own failover, cut links, members' certificates and an HSM in these storms.
