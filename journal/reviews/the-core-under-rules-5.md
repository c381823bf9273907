# A check of the core under rules 5

**Summary:** Eighteen recorded runs with 1,872,457 calls and 870 overlapping faults showed no lost payment, no second one and no wrong data. Aimed cases found three bugs, all of which come with rules 5. In the worst, one batch of any member has every replica rewrite a segment of its history without end.

The check was independent of the code. It ran on commit `2d5012a28`, built without LTO, on an overloaded machine, so its times mean little.

## The finds

| Case | What happens | Repeated |
|---|---|---|
| `reused_file_number_has_a_segment_repaired_for_ever.py` | Rules 5 let client 2^53 - 5 use a forgotten number again, but the history's index assumes that a client's runs never overlap. The merge into a skip index calls the segment damaged, and the repair makes the same index again. A restart does not end that. | 3 of 3. The control holds |
| `offer_loses_its_deadline_at_a_gateway_of_0_4.py` | Before the activation, upgraded gateways turn an offer with a deadline away, so the Python client goes on to one of 0.4.0. That ignores the field, and a late acceptance pays. With signatures, the client instead raises a false `Unauthenticated` (one run). | 5 of 5. The control holds |
| `logbook_cannot_freeze_while_the_date_is_in_doubt.py` | A logbook's signed setting has an id, and is mistimed while the date is in doubt. The guarantees say that the operator's commands which move no money are served then. The page on logbooks names this cost. | 4 of 4. It holds under rules 4, and so does the control |

The first was also run once with segments of the default size, on one idle replica. That wrote 2,844 MiB in 20 s, where the control wrote 2. Another member got `history_missing` for 3 of 210 repeats and statements, and `kestrel status` said that 740 blocks were lost. Nothing was logged.

## The recorder

It lies outside the repository. It runs seven voters and an observer or two, each in a network namespace, and holds every call against a model of its own. The model now has rules 4 and 5: deadlines, the invariants of settlement, positions that carry over, settings with ids, and an instruction's second id.

| Runs | Had |
|--:|---|
| 7 | signatures |
| 8 | blocks with so many details that they get directories |
| 3 | the trial rules' table of 1,024 ids |
| 5 | release 0.4.0 mixed in under rules 4, with rollbacks, and then the activation. Three sent requests that need rules 5 before the activation, and one sent it first to a leader that was cut off |

The faults were kills, SIGTERM, reboots, blackouts, pauses, frozen, restored and moved machines, emptied, old, slow, stuck and full disks, decayed bytes in the history, cuts, partitions, loss, links of 0.3 to 10 Mbit/s, wrong clocks, raised floors, and 18 changes of the roster. Up to 1,634 blocks were executed but not final, and up to 111 were undone between two samples.

The judge made 38 million checks of answers, reads, feeds, statements, searches, receipts, days, lifetimes and the date. It was shown fifteen kinds of doctored answer, and caught every one. The longest stall of a connected, trusted majority was 2.6 s.

Five runs had answers from just below a floor that had been raised a moment before, as earlier checks did. Three runs failed for mistakes of the recorder, which are corrected:

- It called a true *too old* false, where a second id had stopped the request and a different one then took its id.
- Its last read met decayed bytes, and did not try again.
- It counted a stall after the load had ended, did not know the new wording of a doubt, and did not excuse a revoked key at a machine whose clocks had all stood still.

Two more runs filled their disk, and gave no verdict.

## Many ids

Four runs on three replicas sent 3,616,650 ids, 1,275,494 repeats and 24,604 returns. One replica's history was damaged, emptied or put back meanwhile, and any was killed or paused. Two had the trial rules, so that only the history guarded an id. Two mixed 0.4.0 in, and in one of those the offers of five members were timed to expire together. Two had about 3,000 files of history on that replica.

Every answer about an id named one place, no payment was returned twice, the balances were exact, and no replica diverged.

## What reading found sound

The resolver's shared lookups and the answers that go with a batch, the directories of heavy blocks, the rule for blocks that every voter has lost, the loading and sweeping of the index of ids, the offers' lists and their undoing, the rows' checksums, and the preparing of blocks ahead.

## Leads that there was no time for

- Overlapping runs should also make a repeat of such a number find an older attempt, or none. An observer's outline would drop that segment and fetch it again without end. Neither was run.
- The Rust client has no guard for a deadline either. That was read, and not run.
- A leader that has been overloaded for 1.5 s does not make way at once when its disk then hangs. It seems to wait for the test of fitness, whose time triples with each unfit predecessor.
- No run had over 131,072 offers due within 65 ms, or over 4,096 due in a block under rules 5. The recorder's model has no bound on a block's expiries.
- No run lost a block at every voter, retired a span across client 2^53 - 2, tore a write or came near the brief's throughput. Recovery, orders and rules 2 and 3 were not in the record.
