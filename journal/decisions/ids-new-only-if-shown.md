# An id is new only if the ledger can show it

**Status:** current.

**Summary:** A number no longer exempts an id from naming `since`. After a recovery, a plain height counts as at most the last that was kept, and a time reaches the gateway as a time.

## The problem

Three cases paid an id twice once the ledger's table had forgotten it: `id_under_a_second_number_is_paid_again`, `id_that_gains_a_number_is_paid_again` and
`lost_since_of_another_process_pays_an_id_twice`. They were listed as faults of rules 2, since only those made the table forget in a test. With a table of 1,024 rows under the trial rules,
all three failed under the newest rules too. A real table fills in 37 minutes at 15,000 ids a second.

## What was chosen

| Question | Choice | What lost, and why |
|---|---|---|
| A numbered id with no `since` | It is treated as any other id. | The exemption assumed that an id keeps its number, which nothing checks. |
| The random ids of `Sender` and `transfer` | Each attempt names the present token, and takes a fresh one if that is too old. | Noting the token once, at the draw. An idle sender's token is below the floor, so its new payment was too old. The number guards such an id for ever, so a later token is safe. |
| A height from a lost timeline | It counts as the lowest height that any recovery kept. | The last recovery's height, which hides a payment that was made again after an earlier one. Zero for every recovered ledger, which needs no record, but refuses all plain heights at once. |
| A restore of a recovered or restored ledger | The kept height is zero. | A search of the old headers for the first recovery. They may be past retention, and the case is doubly rare. |
| A kept height below the floor | The request counts as having no `since`. | Too old at once. That stopped the programs of 0.3.0 on small ledgers, whose table had forgotten nothing. A case of an independent check found it. |
| The logbooks' plain heights | A `since` that is also the batch's `after_height` is of the batch's timeline. | A checked token in `GetClient`. It needs a new field, and would have stopped the logbooks of 0.3.0. |
| A time | `since_time_us`, which the gateway compares with the first retained header. | The height of that time, which would let a late time hide a retained payment, and needs a search of the disk. |
| A time at a gateway of 0.3.0 | The clients still convert it, and send both. | The time alone. Such a gateway ignores it, and pays a numbered id twice. The conversion can go with the next release. |
| A retained block that is missing | The table stands in for every id while it has forgotten none. | Deleting that stand-in with the exemption. The `transfer` of 0.3.0 would then stall on a ledger with one lost block. |

A file's `since` is the height just below the floor, whose header no replica has. Its checked token comes from the `parent` of the floor's header.

## Answers to offers

No block records that an answer found no offer, so another copy can end an offer that is made later. Gateways and both clients used to track such copies, and none could see those of another process.
The answer is now never final, and the tracking is gone.

| On the wire | Result |
|---|---|
| A new verdict | Clients of 0.3.0 cannot read it. |
| Plain `history_missing` | Every client would change its gateway, and retry until its deadline. One mistyped id would hold up a batch of 1,024 answers for 30 s. |
| **`history_missing` with the refusal `unknown_offer`** | Clients of 0.3.0 retry at the same gateway. New ones end the request at once as not yet known. |

Past retention the answer used to be `too_old`, which the contract calls final. It is now the same as for an unknown offer, since the gateway cannot tell the two apart.

## Logbooks

- **The operator's commands** have no id, so the logbook checks the ledger again after it has synced a new one. Stopping only in memory was not enough: the name was in the file, so a restart took the copy's outcome for its own. The line is now taken back.
- **A lost name** is reported as recovered once. "Once" must outlive the process, or a program that exits on the error never goes on. So the file records timelines, but only after a recovery.
  Names that the running process wrote are not reported, since its memory has every refusal.
  A first version went on filling the lost refusals between the reported names. That used up the member's ranges, and `logbook_cannot_repay_what_a_recovery_lost` failed.

None of this was timed. The ordinary path gained one look into the ring of recent tokens for each batch.
