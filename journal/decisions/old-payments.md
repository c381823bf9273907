# Old payments, from the archive

**Status:** partly replaced by [repairing the outline](repairing-the-outline.md).

**Summary:** An observer keeps a second history that has every index and no block, and fetches each block from the archive by its address. A voter takes an old payment's receipt as the evidence for a return.

## The problem

Deleting history ended members' statements, receipts, lookups and returns of that time. So 90 days of returns needed 16 to 37 TB on each voter. The archive had the blocks, but no index, and members cannot read it.

## Where the index lives

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Scan the archive for each read, as `kestrel archive statement` does | A lookup would read 90 days. |
| An observer that ignores the floor | It moves the 16 to 37 TB to one machine, and saves nothing there. |
| New indexes in the archive, by the archiver | A second set of indexes, merges and queries to keep equal to the first. |
| A disk that fetches the history's files of blocks from the archive | It must reproduce their bytes, but two packs may hold one block with different certificates. |
| The observer's own history drops only its blocks below the floor | That has no seam at the floor, but every path that repairs, serves peers or promotes an observer would meet blocks that are not there. |
| **A second history, whose stored "block" is the header and an address** | |

The indexes are built from the whole block by the code that builds a replica's, and the queries are the same code. One call fetches the rest where a stored block is read. A segment without its index cannot be indexed again from such a file, so a start deletes it and reads those blocks anew.

An address is a pack's name, an offset and a length, so a read is one ranged request. If that fails in every copy, the block is sought by its height.

## What is believed

The indexer needs no keys. It checks each block against its own header, and each header against the last. A read first checks that the outline's header below the floor is the parent of the observer's first. That one comparison proves the whole chain final, and excludes every block that a recovery gave up.
A fetched block is hashed again against the outline's header. The indexes themselves are trusted as a replica's are.

An outline cannot be rolled back, so one that holds a block which is given up begins anew. To make that rare it stays an hour behind the ledger, unless the floor is nearer.

## Returns

| Option | Why not |
|---|---|
| The voter asks an observer | No voter dials an observer or waits for one, and it would have to trust the answer. |
| The voter reads the archive | It has no index, and every voter would need the credentials. |
| The receipt travels with the batch | That is stateless, and the better end. But it changes the stream's messages, their bounds and each client's outbox, for a rare case. |
| **A call that presents the receipt, which the gateway remembers** | A failover may reach a voter that lacks it. The client therefore presents it to all. |

The evidence is the amount and the date that the history would have given, so execution and the row that sums a payment's returns are unchanged, and no new rules are needed.
A member can hide a leg of its own link from the receipt, which only lowers its own bound: receipts are remembered for the member that presented them.
The receipt must be of the voter's timeline. It is remembered only if it lies below the floor, which never falls while the process lives.

## Measured, and what stands in the way

`docs/figures/old-payments` ran once, on 16 cores of a busy machine with 15% steal and a build without LTO. The archive was a directory in the page cache, with a million payments in 1,433 blocks and 369 MB.

| | |
|---|--:|
| From an empty observer's start until it answers below the floor, its own catch-up included | 6.7 s |
| A lookup by reference, at the median of 100, from Python | 5.1 ms |
| A receipt, with the client's check | 13 ms |

So it indexes at least 150,000 payments a second, ten times the average load. But those blocks fill less than one segment, so the indexes were still in memory, and the run says nothing of their size on disk or of an old outline's reads.
Tests have run it on a few thousand blocks, in directories and in SeaweedFS. The rest is arithmetic:

- An outline of 90 days at 15,000 operations a second holds about 3.6 TB of indexes, at the 40 GB a day that an aged replica wrote, and 0.5 TB of headers at 170 blocks a second. Making it reads the whole period once, which takes up to nine days at the rate above. So an observer should have it from the start.
- A statement fetches its blocks one after another. At 50 ms a request, a page of 100 entries in as many blocks takes 5 s, and holds one of the observer's threads for reading. Fetching them together is the next step.
- A search without `payer` reads one false block for each 268 million ids, which is 435 over 90 days. Name the payer.
