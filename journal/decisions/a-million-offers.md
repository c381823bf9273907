# A million offers and acceptances a second

**Status:** current. The target is missed.

**Summary:** Feeds are read from blocks that are grouped by member, in turns and in columns. A spent budget drops the oldest filter of ids, and `since` bounds the search.

## The problem

`kestrel-lab bench --offers --rate 1000000` carried 599,000 a second. One gateway's share of that load, on one replica and four cores, had a p99 of 836 ms, and its profile showed why.

- An event crossed the API as a message with three strings, and its id as text. The benchmark's clients took more CPU time than execution.
- The live window kept decoded blocks, at about 390 bytes an operation, and freed them from a cold cache. Every page went to one thread and back.
- The window served only members that were followed before the block came. So every feed of a failed gateway began on the disk, which is barely faster than the ledger.
- A search of the filters took its misses of the cache one after another, and so did the writer, with the gateways locked out.

Unless it says otherwise, each figure is one run on a shared machine with a load of 40 to 120 on 32 cores. Plain execution took 630 to 1,450 ns there. Read only large differences.

## Where it stands

**The target is missed, and on one machine the processor as a whole binds.** These are single runs of `docs/figures/threads '--offers --reference-bytes 32 --seconds 4 --measure-from 1 --rate N'` on `05f27628`,
built without link-time optimisation, on a quiet machine of 32 cores with no AVX-512. No answer was wrong or missing.

| Offered | Data on | Carried until the last answer | The best rate | Worst site's p99 |
|---|---|--:|--:|--:|
| 500,000 | the disk | 489,000 | 505,000 | 205 ms |
| 1,000,000, on fresh memory | the disk | 454,000 | 1,140,000 | 6.8 s |
| 1,000,000 | the disk | 645,000 | 1,076,000 | 4.1 s |
| 1,000,000, under `perf` | the disk | 555,000 | | 4.7 s |
| 1,000,000 | tmpfs | 751,000 | 1,015,000 | 3.5 s |
| The same, without the sparser indexes below | tmpfs | 693,000 | 1,053,000 | 3.8 s |

In the third run, 26 cores were busy, and the threads together waited as long for a core as they ran.

| Cores, summed over the machine | |
|---|--:|
| Execution, with decoding and hashing | 6.7 |
| The benchmark's members, payees and proxy | 5.3 |
| The gateways' threads for members | 4.5 |
| Feeds | 2.8 |
| The history | 2.8 |
| Consensus, peers, the log and snapshots | 3.4 |

The applying thread ran for 55% of the time and waited 27% for a core, so it would bind next. The worst site was always that of the largest member, which we did not trace.
Half the load took nearly as many cores, so much of the cost is for each message and block, and not for each operation.

### What was tried on the applying thread

All variants were linked into one program and took turns of 32,000 operations, in blocks of 2,000, with 3 million accounts, 130,000 open offers and three more threads. Each figure is the thread's median in ns an operation, on a busy Zen 5.
There were two runs. Equal code differed by up to 7%, so only the second row is a sure gain.

| Change | First run | Second | Kept |
|---|---|---|---|
| Prefetching the room for events and new rows | 508 → 501 | 652 → 661 | no |
| **An index of ids is at most half full, and doubles, until it is large** | 501 → 454 | 661 → 595 | yes |
| Prefetching for 32 requests at a time, in place of 128 | 454 → 454 | 595 → 585 | no |
| Prefetching the room for the copies that go to the hashers | 454 → 437 | 595 → 570 | yes |
| [One pass over the requests for all prefetching](../../experiments/fewer-offer-lookups.patch) | 473 → 442 | 560 → 568 | no |
| Looking up an answer's offer once, in the same patch | 442 → 474 | 568 → 547 | no |
| Locating all index entries before prefetching any, likewise | 474 → 410 | 547 → 556 | no |
| Not prefetching old ids that will stay, likewise | 410 → 449 | 556 → 571 | no |
| Prefetching only into the second level of the cache | 451 → 521 | 589 → 698 | no |
| Small indexes at most a quarter full | 451 → 441 | 589 → 555 | no |
| No index by deadline at all, as a bound on what a better one could give | 451 → 396 | 589 → 552 | no |

What is left is flat, and no function takes over a tenth. We had guessed that repeated lookups mattered, and they do not: the time goes to the first touch of about fifteen lines of memory for each operation.

### Earlier runs

Two runs on a 32-core machine, with references, carried 374,000 and 361,000 a second, with a p99 of 16 and 17 s. The 599,000 above had no references, and was not run again. Plain transfers met a million there.
The thread that applies the rules was busy for 81% of the time, a quarter of that waiting for a core, and the history's writer for 68%. No other thread was near its limit.

The rules cost that thread 1 to 1.5 µs an operation, where the target leaves it about 0.6. They cost most once a backlog has formed: open offers then leave the cache, and their table takes fresh pages. So the rate probably falls once it is exceeded.
After that run, two causes were removed. A batch of 1,024 was prefetched whole, and did not stay in the cache. And the row that moves into an answered offer's slot was not prefetched at all.
In one overloaded replica, that took the thread's own code from 1,000 ns in two runs to 810 and 880. Clearing fresh pages took it 150 to 430 more.

Still untried are to find each answer's slot in the stage that decodes, as is done for accounts, and to free a slot without moving a row.

## Bytes

These are with references of 32 bytes. The feed's are by arithmetic, and the others by `kestrel-lab offers` and the benchmark.

| | An offer and its acceptance | At the target |
|---|--:|---|
| In a block, and so in the log | 91 | 46 MB/s on each disk. A gateway's six copies of its seventh take 310 Mbit/s |
| In the history, with its indexes | 180 to 216 | 90 to 108 MB/s on each disk |
| Three events in feeds, as rows | about 390 | 220 Mbit/s from each gateway |
| The same as columns | about 225 | 130 Mbit/s |

So a site sends about 450 Mbit/s without signatures, and writes 150 MB/s. Seven replicas on one machine write 1 GB/s to one disk.

## Each stage

The rooflines count 11 ns for a compression of BLAKE3 and 10 for a miss of the cache that overlaps with others.

| Stage, in ns | Roofline | Before | After | What gave it |
|---|--:|--:|--:|---|
| Executing an operation | 220 | 2,240 to 2,350 | 1,285 to 1,307 | See below. Three alternating runs, but the older binary inlined less, so this overstates the gain |
| The live window, for an operation | 40 | 1,260 with its pages | 220, and the pages on their own tasks | Events are encoded and grouped by member |
| Ruling out an id | 100 with 14 filters | 2,200 with 12 | 260 with 7, at 45 million ids | The misses of 64 ids overlap |
| Appending an operation | 150 | about 790 | about 700 | A batch with no number gets no checksum of its own, which took 91 |
| A feed that is catching up, for each operation of the ledger | 30 | 950 for plain transfers | 220 to 370 | A decoded block is freed at once, and only the member's part is kept |

**Execution** gained from several small changes, which were timed only together. A row that moves keeps its entries in the indexes. An answer's links and positions are prefetched, and so are the two allocations of a request with an id.
A busy table takes its address space at once: before, every replica copied up to 400 MB of ids at the same block. What is left is flat: hashing takes 130 ns, and nothing else over 90.

**Plain execution still misses its 300 ns.** Of 630 ns, hashing and the rules took 118 each, decoding and freeing 125, and finding accounts 80. Decoding stalls on stores that cannot be forwarded, as serde moves each
request four times. Nothing was tried against that, since [a direct decoder](execution-roofline.md) had shown no gain. The next step is one allocation for a block's requests, which changes `Operation` for every crate.

With 90 million operations the table of ids was full for the last quarter, and execution took no longer: 1,255 ns against 1,252. The slowest block took 124 ms, which was not traced.

## Feeds

A block is grouped once, by a counting sort of its encoded events, at about 100 bytes an operation. That is cheap enough to keep for *every* member, so the window is now only a cache by height,
with no list for each member and no seam. Entries are kept only for those who follow them, since building one allocates. Feeds that fall behind together share grouped blocks too.

A page costs both ends tens of microseconds, and brings a batch of answers. Rounds woke up to 20,000 feeds a second, all at once. Now members take turns, 6,250 a second, and one with 128 events or a wait of 100 ms goes at once.
With the columns, one gateway's share had a p99 of 69 ms in place of 836, though with a tenth of the accounts.

| Not built | Why |
|---|---|
| A copy of each member's events on the disk | It would add 110 MB/s to each disk. |
| Pointers to each member's events | They need checksums of their own. This is the cure for a large member that is over six seconds behind, which catches up at only about twice real time on its half core. Blocks are now [skimmed](reads.md) instead. |
| [Reading a connection that has a feed on the beat](../../experiments/feeds-on-the-beat.patch) | Its threads took 72 and 82% of a core, against 79 and 77%. |
| Leaving an acceptance's accounts out of the history | It saves 7 of 150 bytes an operation. |

## When the filters are full

The last filter was overfilled. Some minutes after the budget was spent, every id of every member went to the disk. The end of an offer counted as a second id, so that came after 7 minutes at the target, and not 13.

| Option | |
|---|---|
| **Drop the oldest filter, and search the disk only above `since`** | Chosen. A member that sends `since` never causes a read, however long the history is. |
| Fold old filters to half their size | By arithmetic it doubles the reach, and then sends 17% of the ids to the disk. |
| Filters on the disk, 64 to a page | Five days would take 63 reads an id. |
| Ids that rise with time, and each payer's greatest dropped id | It needs nothing from members but UUIDs of version 7. A UETR is of version 4. Not built. |

**Without `since`, the target is not met beyond the budget.** A search of the indexes took 60 µs among 4 million ids and 142 among 45 million, on one thread, and a gateway has 14 µs for an id.

One replica was run past the budget, with `--offers --accounts 100000 --members 100 --rate 9000 --surge 0:6:200000 --set storage.payment_id_filter_mib=1`. Its clients send no `since`.
It carried 205,000 operations a second with a p99 of 237 ms at worst until the filters were full. Then it fell as low as 86,000, with waits of 3.8 s, and recovered when the surge ended. All 1.3 million answers were right.
That history was tiny and cached. So at the target, a ledger whose members send no `since` falls to a tenth of its rate or less after 13 minutes. Nothing was built against that.

## A member's calls

`docs/figures/member` gave these, in µs of CPU time for an item.

| | Caller | Replica |
|---|--:|--:|
| Python: an offer in a batch; signed | 30; 54 | 10; 8 |
| Python: an event; a statement's entry | 16; 8 | 4; 3 |
| HTTP: a transfer in a batch; a feed's entry; a statement's | 8; 8; 5 | 5; 4; 2 |
| HTTP: a balance | 224 | 125 |
| **Python: a balance** | **1,100 to 2,700** | 400 to 690 |

The last was furthest from its limit, since a bare gRPC call took 350. The main thread started a thread for each call, to keep signals out. It now reuses one, and a read took 690 and 1,150 where it had taken 2,630 and 2,740.

## Wrong guesses

- The table of ids was thought to suffer from small pages. The allocator already asks for huge ones, and clearing those is a tenth of a young ledger's time.
- Rows of events were reckoned at 300 ns each, and so not worth a second form. They took ten times that, most of it in allocation and in hexadecimal digits.
