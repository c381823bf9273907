# Executing the national load

**Status:** current. The target for the serial step is missed.

**Summary:** The streaming executor stays. Each of its largest costs was cut in turn with no change of any result, and most of the gain came from signatures and their hashes, not from the rules.

## The problem

A replica must execute a million signed offers and acceptances a second, in about 190,000 batches from 10,000 members, among 250 million accounts and with a full table of ids.
It has about 3.5 cores for that, and one thread applies the rules. No benchmark of the ledger had that shape, so [one was written](../../crates/ledger/examples/national):

    cargo run --release --example national -- --accounts 250000000

Its last header commits to every result, and was the same before and after every change below.

## Where it stands

These are ns an operation among 250 million accounts, with all blocks waiting, on 16 cores of the machine that the next section describes. Old and new ran in turn, with two turns of a second each.
A second run of the new build was cut off by the time limit. **No run on a quiet machine was made,** and none without IFMA.

| | The applying thread | All threads | By the clock |
|---|--:|--:|--:|
| Before, `31818816` | 903, 931, 916, 953 | 3,354, 3,337, 3,308, 3,346 | 989, 1,219, 1,245, 1,552 |
| After | 597, 641 | 2,382, 2,463 | 886, 1,127 |
| The target | 150 | 3,500 with snapshots | 400 |

The machine's load was 170 to 220 meanwhile, and we did not trace why the clock's time exceeds the applying thread's so far. At a quieter moment, among 100 million accounts, the three were 538, 2,233 and 623.
Bare transfers from 900 members among 3 million accounts gain a little: 213 → 198, 655 → 607, and 293 → 265. On one thread they take 565 in place of 620.
The fee account takes 5% of all these payments. Balances near zero, chains and binding caps were not timed again; the rules take them in the same order on one thread, as before.

## Where the time went

These are from `perf`, in ns an operation, among 30 million accounts and with four threads beside the applying one. The machine was a Xeon with AVX-512 IFMA whose host withheld up to a fifth of the time,
and whose other cores were busy. Old and new ran at the same time, on eight cores each. Equal code differed by up to 5% within such a pair, and by a quarter from one minute to another.
The limits count that machine's own 17 ns for a compression of BLAKE3 and 30 for one of SHA-256 in lanes, two vector instructions a cycle at 2.1 GHz, and 8 ns for each of 23 cache lines.

| | Before | After | Limit |
|---|--:|--:|--:|
| Ed25519, with SHA-512 and finding the tables | 930 | 700 | 350 |
| SHA-256 of what members sign | 460 | 230 | 120 |
| Decoding, and listing what will be looked up | 320 | 250 | 50 |
| Tags, leaves and trees | 500 | 450 | 200 |
| **The applying thread** | 845 | 620 | 185 |
| Freeing the decoded block | 90 | 85 | 0 |

## What each change gave

| Change | Gain by itself |
|---|---|
| A key's table has four blocks, and so 10 doublings in place of 21. It takes 16 KiB in place of 8 | 683 → 615 |
| The IFMA product folds by additions, since a 64-bit multiplication takes Intel's one port for IFMA three times | 615 → 557 |
| The AVX2 product stays in registers. The compiler had spilled all fifty of its halves | 8.1 to 8.8 → 5.5 to 7.2 µs a signature |
| SHA-256 of all a piece's batches in sixteen lanes, a level at a time, and one stamp for requests that share a number | 460 → 230 |
| SHA-512 in eight lanes | 90 → 15 |
| The commonest requests are decoded directly, by the reader that skimming had | 250 → 140 |
| Flat lists to fetch from, one lookup for each sender and answer, buckets of one cache line, and cohorts as arrays. These were timed only together | The applying thread: 921 → 749. The lists cost another thread 35 |
| Events written in place, and the room for records fetched with intent to write | The applying thread: 698 → 614 |
| A pinned state keeps its rows in 64 groups, and accounts need no bitmap | 47 → 34 while a snapshot is under way |
| The slots that a snapshot must write are noted by the hashing thread | 19 to 29 leave the applying thread |
| An account is guessed from 34 bits of its hash. With 32, one guess in 35 was wrong among 250 million | At most 28 at that size. Not timed |
| Signatures' leaves hashed together | 20 |
| An offer's leaf is not hashed twice | About 10, which is within the noise |
| The gateway's own signatures are not checked again | A seventh of Ed25519, by arithmetic. The benchmark has no gateway |
| Rows are encoded into room that is made once | An account: 41 → 21 ns. An id: 36 → 14 |
| A chunk that is mostly overwritten is written whole at once, and calls for no other rewrite | A third of a snapshot's bytes at this load, by arithmetic |

## A block of the daily peak

It has 480 operations in 180 batches, and each offer has 300 bytes of details. Its signatures were half of its time, and one thread checked them all. A piece is now a sixth of a millisecond of work.

| | Median ms from arrival to header | CPU, ns an operation |
|---|--:|--:|
| Before | 2.9, 3.1 | 6,480 |
| After, on one thread | 2.4 | 4,860 |
| **After, on four** | 1.9, 2.1 | 5,850, 5,940 |

So the threads buy 0.4 ms for 0.12 cores. Latency is the main job's number, so they stay.

## The working set, on cores of its own

[Gather, decide and scatter](working-set.md) had only been timed on crowded cores and a small ledger. Here it ran beside its own base commit, on eight cores each, among 100 million accounts drawn evenly and with a full table of ids.
The rest of the machine was busy. It lost again, so none of it was brought back.

| Threads | Wall: base; working set | The applying thread | All threads |
|---|--:|--:|--:|
| 1 | 4,167; 4,816 | 3,540; 4,004 | 3,682; 4,164 |
| 4 | 1,452; 1,929 | 1,006; 1,164 | 3,581; 4,495 |
| 4, again | 1,651; 2,331 | 1,186; 1,216 | 4,132; 4,800 |
| 6 | 1,569; 2,038 | 1,183; 1,116 | 4,191; 4,798 |

## What failed, and wrong guesses

- **We expected the lean serial step to take 400 ns, and it took 720.** The lookups that it removed had been hiding misses that then showed elsewhere.
  Another 85 went only when stores stopped missing the cache, probably because a load that cannot be forwarded waits for every store before it.
- **Fetching differently gained nothing.** Seven variants took turns block by block among 100 million accounts. The rules' median was 462 ns with windows of 32 requests, and 461, 461 and 474 with 16, 64 and 128.
  Fetching accounts only into the second level of the cache gave 459, and buckets too 464. Fetching the offers' buckets twice gave 468.
- **Encoding numbers with no branch** took 27 ns an account, where a plain loop takes 21. Most lengths repeat from row to row.
- **Hiding only the sums of the AVX2 product from the compiler** gained 8%, since it still computed every half first. By rows or by columns, inlined or not, the product took the same within 3% on the Xeon.
- The ledger's earlier attempts had looked at the rules. Signatures and their hashes were 41% of all the time, and the applying thread 25%.

## What stands in the way

- **The applying thread's profile is flat.** Its largest item is waiting for prefetches, at 80 ns among 30 million accounts and 120 among 250 million, which we take for nested page walks.
  An offer and its acceptance touch about 46 cache lines, of which a third are copies for undo and for the hashers, and events. The rules' slots and tags fix those rows, so fewer lines need new rules.
- **Ed25519 runs about 1,000 instructions for each of 76 steps,** against 770 by counting. Checking many signatures as one sum needs as many multiplications, since each `R` must be decompressed. Only larger batches cut it much.
- **Allocation and freeing take about 150 ns, and 750 at the daily peak.** A request with an id lies in up to four allocations, which another thread frees 100 ms later. Flat requests would change `Operation` for every crate.
- **The rules wait for the signatures.** Running them meanwhile, and undoing the block if one is forged, would save about 0.35 ms at the daily peak by arithmetic. It was not built.
- **A snapshot copies each chunk under the state's lock,** at about 11 ns a row, so execution waits whenever that thread is preempted there. We could not time that apart from this machine's noise.
