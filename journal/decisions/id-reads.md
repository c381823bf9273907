# Why an old ledger was slow, and who reads the index of ids

**Status:** current.

**Summary:** The 8 s of `aged` came from a throttled disk that seven replicas share, and not from the index. The seconds of `five-days` came from one thread that waited for each read. A prober now overlaps the reads, and never waits.

## The problem

[With 500 million older ids](../measurements/details-lanes-and-the-index.md) the daily peak had a p99 of 8 to 11 s, and one replica with 6.5 billion had 2 s. Both were blamed on the resolver.
Neither showed on the development machine (160 and 54 ms, the second with 800 million ids and the filters in proportion). So they were traced on the benchmark's kind of machine, with 32 cores and no IFMA,
by sampling every thread's state and the disk's counters. These are single runs, in this order, with steal under 1%.

| Build | Case | p99, ms | Reads a second | Written, MB/s | Threads |
|---|---|--:|--:|---|---|
| before | `aged`, just after a build | 7,768 | 30 | 432, and then flat at 390 | the log waits for the disk 53% of the time; the resolver is idle |
| before | `daily` for 20 s | 150 | | 420 to 521 | the log, 18% |
| before | `aged` | 168 | 30 | 420 to 521 | the log, 20% |
| first prober, full table of ids | `aged` | 2,485 | 30 | 454 to 718, and then 396 | the log and the snapshots wait |
| first prober | `five-days` | 473, 213 | 31,000 | 51 to 94 | the prober runs 85% of the time |
| before | `five-days` | 5,153 | 31,000 | 18 to 59 | the resolver runs 95% of the time |

**`aged`.** That disk takes 2 GB/s for a few gigabytes, and then about 400 MB/s. At the daily peak each replica writes 27 MB/s to its log and 33 to its history, so seven need 420 before any snapshot.
A run lives on the burst, and the benchmark had just spent that on writing the index. A replica with a disk of its own is far from this.

**`five-days`.** Every other new id needs a read. The resolver asked for each page, opened its file a second time, and waited, behind whatever else it had to search for.

## Options

[A trial](../../experiments/index-reads/reads.c) read random pages of a cold file on that machine. The host may have cached them.

| Way | Reads a second | µs of CPU time each | |
|---|--:|--:|---|
| One `pread` at a time, as a pool of threads would make them | 14,000 a thread | 38 | Most of that wakes the idle device, and then the thread. |
| **`fadvise` for 8 or 64 pages, and then a read of each** | 67,000; 123,000 | 9.9; 6.3 | Chosen. With `RWF_NOWAIT` the read never waits. It needs no unsafe code, and spare memory still caches the index. |
| Direct asynchronous reads, 64 at a time | 118,000 | 3.4 | The roofline. It would save a tenth of a core at a lone gateway, and a seventh of that at each of seven. |

The prober is a worker of its own, since the resolver must be free to wait for a long search. It passes on only a hit, a failed read, or a page that is a second late.

## What it comes to

`five-days`, on another such machine with steal of 0.1%, between runs of a new ledger. The build also had later work on the members' threads and on execution, so the comparison is with that new ledger, and not with the rows above.

| | p99, ms | Cores | MiB |
|---|---|---|---|
| A new ledger | 30.1, 30.1 | 2.8 | 1,022 |
| 6.5 billion ids | 34.2, 35.3, 34.5 | 3.5 to 3.6 | 4,252 to 4,260 |
| Target | 30 | | 4,096 |

Age now costs about 4 ms, and the rest is the send interval. The prober still runs two thirds of the time, or 21 µs a read against the roofline's 3.4, since a round has only a dozen reads.
`aged` still fails on that disk: see [the bytes that a replica writes](written-bytes.md), and [what that disk limits](../measurements/seven-replicas-on-one-disk.md).

## Wrong guesses

- The resolver was the first suspect for both cases, and decoding each batch the second. Neither had a part in `aged`.
- The first prober opened a file, hashed an id and started its read, one id after another. A fast disk was idle again each time, so a read cost 27 µs. It now starts a round's reads back to back.
- `--aged-ids` left the ledger's table and the pending entries empty. With them `five-days` took 4,470 MiB in place of 2,439. The pending entries now take 10 bytes each in place of 15.
