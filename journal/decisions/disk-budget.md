# One budget for the disk's background work

**Status:** current.

**Summary:** Background work takes turns at one rate, which follows the log's syncs, and whatever must keep up has an even schedule besides. The filters of ids keep four bits for each id, since random reads, and not bytes, exhaust an old ledger's disk.

## The problem

The target is the daily peak at a p99 of 140 ms, with five days of ids, on a disk of 250 MB/s and 7,000 operations a second for each replica. [Bursts of background writing](../bugs/storage/background-writes-stall-the-log.md) missed it, and so did [the reads of an index that is not cached](../bugs/storage/uncached-ids-exhaust-the-disk.md). [The runs](../measurements/a-disk-for-each-replica.md) have every figure.

| The busiest gateway's disk at five days (calculated) | MB/s | Operations a second |
|---|--:|--:|
| The log, with the file system's journal | 38 | 1,000 |
| The history and its indexes | 35 | 150 |
| Sweeps, read and written | 66 | 260 |
| Snapshots: usual; whole within a minute | 4; 23 | 50; 300 |
| The scrub | 10 | 60 |
| New ids, with filters of 1 GiB; of 3 GiB | 27; 8 | 6,500; 1,900 |

So the bytes fit with a third to spare, if they come evenly. The operations do not.

## The pace

| Option | |
|---|---|
| A fixed cap | A trial's 17 MB/s cut a p99 of 1,917 ms to 129. But a national snapshot would take over three minutes, and the copy of history a quarter of its link's rate, on any disk. It needs a setting. |
| A share of what the log writes | It scales with the load, and knows nothing of the disk. An idle ledger would copy nothing. Not built. |
| Resting for as long as each slice took | [Tried earlier](coming-back.md#seven-large-ledgers-on-one-machine) for snapshots, with no gain. The history's thread does not wait for its writes, so it cannot time them. |
| Staggering the replicas | A trial's feeds still waited for 1.5 s, and backups lose their common heights. |
| **A rate that follows the log's syncs, and schedules** | Chosen. It measures the very thing that it protects, so it also sees neighbours on the disk and random reads. |

- The rate starts at 16 MiB/s, which snapshots always had, and never falls lower. So noise in the syncs' times cannot starve a task.
- It grows only while it is used, and decays otherwise. A usual snapshot is over before it has doubled twice.
- Work on schedule is not charged to the rate. Sweeps alone take four times the least rate, and would leave the others no turn. The log's syncs show what they leave.
- A snapshot's memory is a schedule too. The old rule went flat out at 32 MB of kept rows, which the daily peak reaches within seconds of a whole snapshot, by calculation.
- Sweeps get no turns unless they have a backlog. With turns, the rate would grow until they ran at twice their need for half of the time.
- A peer that waits, or a disk that is short of room, takes slices back to back. Each is synced before the next, and is only as large as the rate allows in 8 ms.
- The simulated disk says how long a sync took, so seeds still repeat.

It replaces the snapshots' rate, their urgent slices and the rule for overdue ones, the pause between steps of freeing, the slice of index for each 64 KiB, and the sweeps in idle time. The copy of history still has the link's pace, and the scrub its upper bound.

## The reads

No filter of 1.3 bits for each id can match fewer than 40% of new ids, against this one's 53%. So only memory cuts the reads.

| Option | |
|---|---|
| A ribbon filter | 42% at best, which still takes 5,200 reads, and release 0.4.0 could not read it. |
| A filter of only the gateway's own members | About 5%, until a gateway fails. Its spare would then read for every id. Entries do not name their member, either. |
| Trusting a sender's `since` | [That has paid twice](ids-new-only-if-shown.md). |
| A larger default for all | A ledger of a billion ids would take 2.5 GB, to save one read in 50. |
| **Four bits for each id, from spare memory** | Chosen: 15%. The format already allows any size. |

## Weighed and not built

- **Two levels of the index** would cut the sweeps from 66 MB/s to 10. But bytes do not bind here, the upper level's filter needs some 500 MB that the lower one uses better, and after a rollback 0.4.0 would be unready while it loaded up to 400 million ids again. It becomes the next step beyond five days, or at the national rate.
- **Overwriting the log** would save two operations of three, which is 700 a second and 1.4 ms a sync. Zeros beforehand cost 26 MB/s more. Recycled segments end in old bytes, which 0.4.0 has never had to tell from damage. Both would be spent on a tenth of the disk's operations.

## The history's thread

`kestrel-lab offers` gives its processor time for each operation. These are from a busy machine, without link-time optimisation, and with the files in memory.

| | ns |
|---|--:|
| A new ledger, over 30 million operations | 840 |
| Five days' sweeps, an entry at a time | 2,109, 2,289 |
| The same, a page at a time | 2,056, 2,165 |

A new ledger's profile is flat. The table of pending ids has 13%, hashing the ids 9%, and two levels of merges about 12%. So the mean allows a million a second, and it was the bursts of merging that did not: a slice for each 64 KiB is 1,800 slices a second at that rate, or nearly a core more while a merge lasts (calculated).

**With five days of ids the thread does limit a million,** to about half of that by these figures. Each operation has 36 entries rewritten. We guessed that the loop over entries was the cost, and rewrote it, which gained only 3 to 5%. Much of the rest is the kernel's, for fresh pages of the cache. The disk would need 580 MB/s for those sweeps too, so the cure is the second level and not another thread.

## What is left

- **140 ms is not shown,** for want of [a machine that could](../measurements/a-disk-for-each-replica.md#the-answer). The budget was not timed during a rebuild, nor at the national size.
- A gateway whose disk cannot keep up with its reads has 128 under way, and its log waits behind them: 17 ms an operation at 7,000 a second. That happens for a moment after a stall. A window that follows the disk would cut it to a few milliseconds.
- Each sweep looks at every segment to say what it covers. That is 100,000 at five days, and was not timed.
