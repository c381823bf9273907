# Answering a repeat without reading its block

**Status:** partly replaced by [resolving by block](resolving-by-block.md).

**Summary:** The index names a piece of a block that can be read alone, and lookups have a thread of their own, with turns of equal work.

**The problem.** After `kestrel-lab bench --rate 2000000 --seconds 10`, the largest members could stay stuck for minutes. It needs one
change of gateway while they have much in flight, which an overload sometimes causes and `--fault 5:pause-leader --fault 7:heal` always
does. In one such run 1,143,127 transfers were never answered. For 50 s after the load had ended, two to five archive threads ran at
100%, and the busy ones changed every few seconds. The profile showed `Block::open`, `Attempts::of` and its sort.

**The cause** was four things together.

1. The index named only a block, so a repeat decoded and sorted all of it: up to 60,000 requests, to compare one.
2. The cache of those results held five such blocks, first in, first out.
3. A client that changes gateway merges its small batches into batches of 1,024, so one retry spans hundreds of blocks, and batches and
   members took turns. Nearly every lookup missed the cache. A test that counts work read 14,345 bytes for each repeat.
4. The client then timed out and sent the same batches to the next gateway, while the last one went on working for nobody.

It had been fixed once before, by caching only the requests that were not repeats. That helped the blocks after an outage, and left the cause.

**Options.**

| | A repeat costs | Why not |
|---|---|---|
| A larger cache, or sorting a member's waiting repeats by block | a block's decoding, shared among that member's requests in it | A member with 1% of each block still pays a hundred times what settling cost |
| A hash of each operation in the index | one row | 8 bytes and a hash for every transfer, and a request's status needs the operation anyway |
| The offset and checksum of every batch | its batch | about 12 bytes a transfer when batches hold one each, by arithmetic |
| **Pieces**: a batch, or as many small ones as fit in 1 KiB, with their own checksum | its piece | chosen: about half a byte a transfer |

Only the last was built. The files of blocks did not change. The index gained the pieces, and a sorted table of *runs*: a client's consecutive numbers in one
piece. A retry of a whole batch is one lookup and one read, and the cache of attempts is gone. The same test reads under 128 bytes a repeat.

**What it still costs.** The unit is the first attempt's batch, because only batches have known offsets. One number out of a batch of
1,024 decodes all of them, which takes some 50 µs: about what a call of its own costs a gateway. A hostile member can make every
request cost that, so lookups have a thread of their own, the resolver, and members take turns of 256 KiB read. Appending never waits for
them, even on a cold disk, and another member's retry waits one turn (`scattered_repeats_delay_another_member_by_one_turn`).

**Afterwards** the same command with the paused leader answered all 20 million transfers rightly in three runs of three, on a machine that was shared at
load averages of 55 to 105. In the one that we watched, no resolver took more than 1% of a core.

**A wrong guess.** We expected the plain command to reproduce it every time. Our first run changed no gateway, made no repeats and answered everything.
