# Seven replicas on one disk

**Summary:** The seconds of `aged` and `rebuild` come from a virtual disk that takes about 8 GB of new blocks quickly, and then 450 to 500 MB/s. Seven replicas need 430 before any snapshot, and almost none of that is waste. With data in memory, a rebuild's longest wait is 388 ms.

Unless stated, these are single runs on EPYC machines with 32 cores and no AVX-512 IFMA. No answer was wrong or missing.

## What the disk limits

A loop wrote 8 MiB at a time with `O_DIRECT`. The two rows are of different hosts.

| | MiB in each second |
|---|---|
| The same 1 GiB, again and again | 1,850 to 2,830, for 14 s |
| New blocks | 1,600, 2,232, 2,400, 1,864, 560, and then 432 to 496 for nine seconds |

After a rest of 10 s it took about 10 GB more before it slowed again. So we take the limit for the host's cache of dirty pages, and its rate of writing them back. A sync in the guest does not wait for that.

## Who writes what

These are MB/s of all seven replicas at the daily peak. The threads' counters in `/proc` were read on a busy machine, and the totals are the quiet one's device.

| Writer | MB/s | |
|---|--:|---|
| The log | 193 | 230 bytes an operation, [as counted before](../decisions/written-bytes.md) |
| The history | 234 | 278 bytes |
| The device, with blocks of 4 ms | 420 to 435 | So partial pages and the file system add about 2% at most. |
| The device, with blocks of 2 ms | 450 to 465 | The log laid down zeros behind many blocks. |
| The same without those zeros | 430 to 435 | |
| In `aged`: sweeping the index of ids | about 30 | By calculation |
| In `aged`: the first snapshot | 210 to 270, for about 20 s | It is whole, with a full table of ids. |

## What each change gave

| Change | Without | With |
|---|---|---|
| A write of 16 KiB or more lays down no zeros | 450 to 465 MB/s, whenever blocks are 2 ms apart. That includes all the time for which a replica is down. | 430 to 435, in a run that also had another rule for the leader's interval |
| The benchmark lets the disk rest for 15 s after it has written the index of 4 GB | `aged`: a p99 of 8,421 ms, with waits of seconds from about the 8th second | 3,403 ms. The longest wait was 291 until the 15th second. |

| `rebuild`, without the zeros | p99, ms | Longest wait | Steal |
|---|--:|--:|--:|
| Data in memory | 161 | 388 | 8% |
| Data on the disk | 6,819 | 7,505 | 3% |
| Target | 160 | 400 | |

On the disk the waits began 6 s after the replica was emptied, and lasted 15 s. For most of that time the device took 350 to 440 MB/s.

## The roofline of both misses

The log and the history alone need 427 MB/s of the 400 to 500 that the disk sustains. `aged` adds a whole snapshot on all seven at once, for about 700 in all. `rebuild` adds a seal's snapshot on six, and a copy of the history at up to 62 MB/s.
Both outlast the host's cache, and a leader can then only hold members back. One replica on its own disk needs 61 MB/s, and about 100 during a whole snapshot.

| Not built | Why |
|---|---|
| Bulk writes yield to the log's syncs | The history is most of the bulk. It is synced at each segment's seal, about once a second, and before each snapshot, on the thread that feeds wait for. Putting that off needs a new order of durability. |
| An idle I/O class for snapshots | They sync directories under a lock that the log shares, so a vote could wait behind idle work. |
| A slower first snapshot | It would only move the bytes past the end of the run. |
| The benchmark gives aged replicas two snapshots | An old ledger writes layers, and only its first two snapshots are whole. So `aged` is harsher than age. That would take about 11 GB of preparation, and is the next thing to try. |
| The log reuses its files | Blocks that are overwritten soon enough seem to cost this host nothing, and the log is 45% of the bytes. A segment lives for about 30 s, which may be too long. [Old bytes must then be told from damage](../decisions/log.md). |
| One copy of each block | It needs [new formats](../decisions/written-bytes.md). |

## Wrong guesses

- We expected much waste from partial pages and zeros. At 4 ms there was none to speak of.
- We suspected seven copies of the benchmark's index. They are hard links to one.
- We took the limit for a token bucket, and our first probe overwrote one file and found no limit at all.
