# An index of payment ids that does not slow with age

**Status:** current. [The prober](id-reads.md) now makes its reads, and [the disk's budget](disk-budget.md) has the pace of its sweeps and the size of its filters.

**Summary:** Sorted slices on the disk, rewritten in turn, bound a new id at one read. They are derived from the segments' own indexes, and count only for the segments from which they were made.

## The problem

The chain of Bloom filters held about 400 million ids, which is 7.4 hours at 15,000 a second. Beyond it, an id with no `since`, or with a time, took 11 to 15 reads: a gateway carried 11,000 a second with a p99 of 4 s.
A restart loaded every filter again, for up to 45 s after `/readyz` had succeeded. And a `since` that was too late hid a retained payment that the filters did not reach.

## Options

| Option | |
|---|---|
| Larger filters | 16 GB for five days, and a start that grows with them. |
| A log-structured tree | One read for each level, unless every level has a filter. |
| Ids unique only within a window | An old payment that is sent again would be paid again. |
| Slices that replace the ids in the skip indexes, under new rules | The first plan. It saves 12 bytes an id at each level, but needs a log of recent keys, a way to copy slices from peers, and a second way to find a payment without its payer. |
| **Slices as a cache over the segments' indexes** | Chosen. It costs 8 more bytes of disk for each id. A rollback to 0.3.0 needs nothing, a new replica builds its slices as it copies blocks, and every failure falls back on the exact, slow search. |

- An entry has the 46 bits of hash that the segments' indexes have, so loading decodes no block. At 6.5 billion ids, one new id in 11,000 collides, and is ruled out by the slow search.
- Its other 18 bits name a span of 16,384 heights, and wrap after 2^32 blocks. A hit stands for every retained span with those bits, and an entry is dropped only when it can stand for none.
- A file names the serial and last hash of a few of its segments, and the greatest serial among them all. Hashes alone would miss a false block that was replaced below a true one. Serials alone are used again after files are lost.
- There are 16 slices at first, with no file until a million ids. One is split beyond two million entries.
- A sweep begins when the pending entries are a sixteenth of the stored ones, or 48 million. So each entry is written about 8 times up to 800 million ids, and about 65 times at 6.5 billion (calculated).

## Numbers

`kestrel-lab offers --operations 10000000`, on a machine with a load average of 150. They are processor times of single runs, which vary by a fifth or more.

| ns | Append, an operation | A new id in memory | A new id in all |
|---|--:|--:|--:|
| Filters | 549 | 159 | 132,600 beyond their budget |
| Slices | 680 | 254 | 630 |
| Slices with 16 million older ids, where each entry is written 8 times | 1,054 and 1,077 | 210 and 481 | 490 and 600 |
| The same, with the filter's blocks in the order of the keys | 893, in a run whose other stages were a fifth slower | 230 | 500 |

One replica with `--aged-ids 500000000` took 20,000 signed operations a second for 5 s in 1,218 MiB, with every answer right. Its p99 of 36 ms says little on that machine. Nothing was run with 6.5 billion ids.

The roofline of a sweep is about 5 ns an entry, for two checksums and two copies of 8 bytes (calculated). That of an insertion is one or two misses of the cache, and it takes about 130 ns.

## Wrong guesses

- A filter whose block came from a second hash made the sweep take 14% of the whole run's processor time. With the block taken from the key's own first bits, the filter left the profile's top entries.
- Appending first paid for the sweep in steps of a fixed size, so small slices never kept up. It now counts the entries that were really swept.
- The model test first failed on a fault outside the index: setting blocks aside left them in the cache of decoded blocks, which then answered for the blocks that took their heights.

## What is left

- A whole rebuild goes through the pending tables, so it writes as much as the ledger's life did: about half an hour or more at 6.5 billion ids (calculated). Merging the segments' sorted tables directly would write each entry once.
- The sweep and its sync run on the history's thread. The slowest append was 30 to 37 ms here, seals included.
- The skip indexes still hold every id.
- While the index loads, a gateway takes some 2,000 ids at a time, and sends the clients of any more to another.
