# The history: segments with unsorted hash postings

**Status:** partly replaced by [skip indexes](long-history.md), for which the postings are sorted, and by [copying from several peers](copying-history.md).

**Summary:** Segments with unsorted hash postings, at a fiftieth of the CPU of a B-tree or an LSM tree. Gaps are filled downwards.

All figures are from a 32-core machine that was shared, at load averages of 10 to 100, with the files in the page cache.
Times for writing are processor time, the kernel's included; times for reading are by the clock.

**The problem.** Every final transfer must be found again three ways: by its client and number (retries), by account
(statements) and by member (feeds). That is three or four index entries a transfer. At a million a second a replica has
about 3 µs a transfer for everything, and seven share a disk of 480 MB/s, so the history may have some 250 ns and well
under 70 bytes.

**Options.** `experiments/history-stores` gives the same blocks and the same keys to each: 3 million transfers, 120 a
block, one a batch, Zipf over 900 members and 3 million accounts. The two libraries ran with their default settings.

| A transfer costs | ns | Bytes kept | Bytes written | Longest pause |
|---|---|---|---|---|
| fjall 3 (LSM tree) | 13,429 | 148 | 358 | 267 ms |
| redb 5 (B-tree), one transaction for each 300,000 | 10,841 | 380 | 461 | 438 ms |
| **Segments with hash postings** | **218** | **51** | **51** | **18 ms** |

Tuning and shorter keys would help both, but not fifty times over: either would take most of a core at 60,000/s. They pay
to keep keys in order for ever, and we need no order but that of height, which is the order of arrival. So a posting is
four bytes (a fingerprint, and 14 bits of the height) pushed onto one of 1,024 buckets, and sealing a segment writes the
buckets end to end. Bit-sliced Bloom filters were considered and not built: by our estimate an idle account's statement
would decode a hundred blocks for nothing in every 100 million transfers, against one or two here.

**The price.** A lookup reads one bucket in *every* segment that it passes. That is 1 to 12 ms for 100 million transfers,
and grows in step with the history: months of traffic would make the statement of an idle account, or the search for a very
old request, take seconds, and longer from a cold disk. Searches for retries take turns, so that hurts only who asks. An
index over the segments is the next step if it comes to matter. (It did: see [repeats](repeats.md) and [a long history](long-history.md).)

**What it comes to.** `kestrel-lab history`, 100 million transfers:

| | 120 a block (60,000/s), two runs | 2,000 a block (1,000,000/s) |
|---|---|---|
| Bytes a transfer | 54.7 | 43.1 |
| Appending, ns a transfer | 268, 246 | 202 |
| Longest pause of the writer | 28, 16 ms | 35 ms |
| Slowest page of up to 1,000 entries: fee account | 20, 6 ms | 16 ms |
| The same: a busy account | 63, 19 ms | 27 ms |
| The same: a nearly idle account | 2, 2 ms | 1 ms |
| A recent retry | 3.6, 5.5 µs | 3.0 µs |
| 900 feeds, each polled every 20 ms | 0.06 cores | 0.84 cores |
| Opening | 212, 185 ms | 393 ms |

**Wrong guesses.**

- We expected the fee account to be the hard statement. It is an easy one, since every block fills its page a little. The
  hard one has about one entry a block, so that each entry costs decoding a whole block. A page therefore ends early after
  a number of requests scanned. At 128,000 it took 63 ms on the busy machine, over the target of 50; the second run above
  is with 64,000.
- A profile showed `memcpy` called for each varint, so we gave the encoder a sink that pushes short writes byte by byte.
  Three alternating runs: 179, 161, 155 ns without it and 167, 207, 156 with it. Dropped.
- Opening balances took more room than we had thought, mostly in account numbers that the block already holds. Storing how
  far on in the block's payments each account is named took 10 million transfers from 62.9 to 52.1 bytes each, and from
  48.2 to 41.0 in large blocks.
- With segments of 64 MiB, opening took up to 1 s, all of it in reading the unsealed one. They are 32 MiB.

**Gaps are filled downwards.** Going up, a block can be believed only once a certificate follows it, at 190 µs for each.
Going down, its hash must be the parent hash of a block that is already believed; what retries need comes first; and
retention can stop the fetch. So a segment grows at either end. The opening balances and the parcels' tickets are under no
header, and are taken on a peer's word and a checksum, which is enough where replicas fail only by stopping.

**Nothing is decoded until somebody reads.** Keeping the last executed blocks for feeds would have cost every replica
their memory, and freed them cold. The first reader decodes a block from the page cache and the rest share it.

**A backup is a snapshot and the blocks around it,** not a fresh checkpoint, so taking one asks nothing of the execution
worker, and `backup`, `audit` and `restore` share one verifier. With three replicas settling 60,000/s, a backup of 2.4
million transfers took 1.0 s, an audit from the genesis 2.0 s and a restore 1.1 s; a backup whose source was killed a third
of the way through finished at another replica. A restored cluster's first header is the child of the old one's last. It
first had the same height, which would have left two headers there and no chain for a rebuilt replica to follow down into
the old history.
