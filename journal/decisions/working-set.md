# Gather, decide and scatter

**Status:** current.

**Summary:** The ledger keeps its streaming executor. A working set that several threads fill and write back gives the same results, but did not shorten the serial step enough to pay for its joins. Snapshots are now encoded on several threads.

## The problem

One thread applies the rules. Among 200 million accounts it took 990 to 1,240 ns for each operation of an offer, which bounds a replica below a million a second.
A prototype took 60 to 80 ns on that thread, and 250 to 390 ns of wall time on four. It had other threads make every trip to memory before the rules (gather) and after them (scatter).
It also had rules of its own for four operations, flat requests, and one dense array for members, keys and ranges. The target for the real ledger was 150 ns serial, and 400 ns on four threads.

## What was built

[The patch](../../experiments/working-set) covers every operation, and the rules stay written once.

1. **Ids and offers.** The stage that decodes a block gives each payer and id one entry. Gather searches both indexes for all entries. The rules change only entries and log their steps,
   and read a payment that has no entry from the tables. Scatter replays the pushes and removals of offers on slot numbers, and writes each row once. Rows, the offers' index and the ids' index each take a thread.
2. **Cells for accounts.** A direct-mapped write-back cache inside the table, which other threads fill and write back. A row that has no cell is changed in place, so the rules needed no change. One thread uses no cells.
3. **A join that waits for no thread that has yet to start.** It has the only new `unsafe`, which extends one lifetime.

It passed the ledger's tests, which hold it to the model, and the golden files. With step 1, 60 seeds of the simulator kept their trace hash. Miri found no fault in the join's first form, which did not spin.
The three planted bugs in the patch were never run.

## Numbers

Both ledgers ran in one process and took the same blocks in turn, and their headers were compared. The traffic is that of `kestrel-lab exec`: 900 members, blocks of 4,000, and a table of ids that is not yet full.
Figures are medians, in ns for each request.

### Crowded cores

Six cores of an EPYC, which other work kept full, and 20 or 30 million accounts. Compare only within a row.

| Traffic, threads | Variant | Streaming: wall | Working set: wall | Streaming: the caller's CPU | Working set: the caller's CPU | Of its wall: gather, decide, scatter |
|---|---|--:|--:|--:|--:|---|
| offers, 1 | step 1, searching the ids for answers too | 1,030 | 1,185 | | | 104, 346, 235 |
| offers, 1 | step 1 | 871 | 947 | | | 59, 252, 218 |
| offers, 1, blocks of 240 | step 1, searching the ids for answers too | 1,390 | 1,526 | | | 149, 426, 290 |
| plain, 1 | step 1 | 670 | 672 | | | 0, 217, 122 |
| offers, 4 | step 1 | 764 | 887 | 537 | 576 | 85, 395, 215 |
| offers, 4 | step 1 | 955 | 1,000 | 601 | 552 | 117, 353, 177 |
| offers, 4 | with cells | 764 | 893 | 537 | 673 | 136, 381, 209 |
| offers, 4 | with cells | 724 | 897 | 484 | 565 | 155, 285, 215 |
| offers, 4 | with cells, before the join spun | 599 | 1,000 | 479 | 489 | 172, 273, 263 |
| plain, 4 | step 1 | 501 | 492 | 279 | 294 | 0, 222, 51 |
| plain, 4 | with cells | 501 | 622 | 279 | 401 | 89, 207, 118 |
| plain, 4 | with cells | 432 | 584 | 268 | 391 | 74, 217, 104 |

In the run that gave 1,000 against 599, the working set took 913 on one thread, so four threads were slower than one.

It later [lost on cores of its own too](lean-execution.md#the-working-set-on-cores-of-its-own), among 100 million accounts.

## Wrong guesses

- **That the trips to memory were most of the serial step.** The rules already prefetch in bursts. With every account in a cell, deciding a plain transfer still took about 200 ns, as it did without.
  Its profile is flat: the hash maps and rows of each batch's key, member and range, then the copies for undo, the openings and the positions. So much of the prototype's gain probably came from its flat requests and dense senders.
- **That a row which another core has just copied is cheap.** The deciding thread must still fetch it from that core.
- **That a join costs little.** The streaming executor never waits for a thread between two blocks' rules. Each join waits for any thread that is preempted inside a piece, and a replica's cores are shared.

## What it lacks

The serial step must be made lean first, since that gains on one thread too: one row for all that a batch needs of its sender, requests without boxes, and events built after the rules.
Gather and scatter should then overlap the neighbouring blocks' rules, in place of joining, which needs forwarding between blocks. Nothing was measured among 200 million accounts, or with a full table of ids, where it should do best.

## Snapshots

An urgent snapshot copies eight chunks at a time, and then encoded them on its own thread. It now encodes them on the ledger's pool. The copying stays on one thread, so that execution never waits for a sleeping thread to give up the lock.
A paced snapshot takes one chunk at a time, and uses no other thread. The bytes are the same.

On the crowded cores, copying and encoding 20 million accounts took 26 to 34 ns an account on one thread (median 31), and 23 to 35 on four (median 24), in six alternated pairs. Writing is not included.
