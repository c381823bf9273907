# Which executor

**Status:** partly replaced by [the streaming executor](streaming-executor.md). One thread still applies the rules in order.

**Summary:** One thread applies the rules in order while others decode and hash. It beat optimistic and scheduled execution.

**The problem.** Replicas must execute a block in parallel with the result of taking it in order, and never be slower
than one thread on hot accounts. A transfer is a few dozen instructions. Hashing what it changed costs several times that,
and so does waiting for memory.

**The contestants.** They share decoding, deduplication, undo and hashing, and give the same headers: property tests hold
each, on 1, 2, 3 and 8 threads, to the naive model in `crates/model`.

- *Sequential*: everything on one thread, prefetching and hashing many nodes at once. The same code as the default.
- *Optimistic* (`experiments/executors`): multi-version execution with commutative deltas and validated bounds, in the
  manner of Block-STM. It runs in rounds rather than through a shared scheduler, and after four finishes in order.
- *Scheduler* (likewise): proves in parallel which accounts and caps cannot go short in this block, and takes only the
  requests that touch the others in order.
- **The default** (`crates/ledger/src/stages.rs`): one thread decides and changes balances, in order, and does nothing
  else. Other threads decode the coming blocks and look up their accounts, and sort and hash what the past ones changed.

## The table

`kestrel-lab exec --rivals`: nanoseconds a request for everything from the block's bytes to its header, with 3 million
accounts, 900 members and 8 threads, on a quiet virtual machine (32 AMD EPYC vCPUs, AVX2). Eight blocks wait at each call,
except under *alone*, where the default gets one at a time and nothing can overlap. *CPU* is the default's, over all its
threads. *Redone* counts executions beyond one a request, and *in order* the requests that the scheduler could not free.
Every contestant gave the same headers in every case.

| Workload | Block | Settled | Sequential | **Default** | Gain | CPU | Alone | Optimistic | Redone | Scheduler | In order |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| uniform | 120 | 100% | 1994 | 1973 | 1.01 | 1976 | 1988 | 2591 | 0% | 2422 | 0% |
| uniform | 5000 | 100% | 1022 | 392 | 2.61 | 1488 | 921 | 863 | 0% | 582 | 0% |
| uniform | 50000 | 100% | 886 | 325 | 2.72 | 1128 | 488 | 543 | 0% | 390 | 0% |
| zipf | 120 | 100% | 1842 | 1828 | 1.01 | 1833 | 1844 | 2360 | 0% | 2205 | 0% |
| zipf | 5000 | 100% | 739 | 280 | 2.65 | 1005 | 580 | 539 | 0% | 372 | 0% |
| zipf | 50000 | 100% | 468 | 162 | 2.89 | 742 | 309 | 317 | 0% | 236 | 0% |
| hot5 | 120 | 100% | 1751 | 1734 | 1.01 | 1734 | 1734 | 2230 | 0% | 2071 | 0% |
| hot5 | 5000 | 100% | 904 | 335 | 2.70 | 1254 | 791 | 735 | 0% | 514 | 0% |
| hot5 | 50000 | 100% | 513 | 182 | 2.83 | 748 | 345 | 338 | 0% | 284 | 0% |
| hot50 | 120 | 100% | 2063 | 2057 | 1.00 | 2059 | 2081 | 2573 | 0% | 2347 | 0% |
| hot50 | 5000 | 100% | 922 | 316 | 2.92 | 1153 | 730 | 718 | 0% | 496 | 0% |
| hot50 | 50000 | 100% | 456 | 175 | 2.61 | 717 | 308 | 340 | 0% | 245 | 0% |
| hot100 | 120 | 100% | 1282 | 1293 | 0.99 | 1295 | 1289 | 1690 | 0% | 1538 | 0% |
| hot100 | 5000 | 100% | 724 | 240 | 3.01 | 874 | 554 | 570 | 0% | 388 | 0% |
| hot100 | 50000 | 100% | 358 | 123 | 2.91 | 524 | 265 | 318 | 0% | 223 | 0% |
| hot-payer | 120 | 100% | 1506 | 1504 | 1.00 | 1506 | 1513 | 1961 | 0% | 1781 | 1% |
| hot-payer | 5000 | 100% | 823 | 268 | 3.07 | 1008 | 580 | 595 | 3% | 386 | 21% |
| hot-payer | 50000 | 99% | 400 | 149 | 2.69 | 609 | 276 | 344 | 10% | 234 | 35% |
| near-zero | 120 | 44% | 1378 | 1353 | 1.02 | 1357 | 1364 | 1915 | 7% | 1704 | 66% |
| near-zero | 5000 | 41% | 642 | 232 | 2.77 | 868 | 502 | 1097 | 135% | 473 | 83% |
| near-zero | 50000 | 38% | 334 | 144 | 2.32 | 547 | 250 | 606 | 165% | 254 | 90% |
| chains | 120 | 100% | 1289 | 1288 | 1.00 | 1290 | 1292 | 1818 | 99% | 1652 | 100% |
| chains | 5000 | 100% | 916 | 284 | 3.22 | 1097 | 563 | 801 | 101% | 648 | 100% |
| chains | 50000 | 100% | 794 | 208 | 3.82 | 894 | 481 | 743 | 101% | 420 | 100% |
| caps | 120 | 63% | 1448 | 1458 | 0.99 | 1457 | 1432 | 2134 | 10% | 1774 | 54% |
| caps | 5000 | 47% | 668 | 221 | 3.03 | 834 | 496 | 994 | 186% | 412 | 99% |
| caps | 50000 | 10% | 308 | 103 | 2.99 | 391 | 228 | 626 | 250% | 197 | 99% |
| linked | 120 | 100% | 2563 | 2542 | 1.01 | 2546 | 2566 | 3255 | 0% | 2939 | 0% |
| linked | 5000 | 100% | 1312 | 483 | 2.72 | 1813 | 955 | 865 | 0% | 593 | 0% |
| linked | 50000 | 100% | 1107 | 255 | 4.33 | 1383 | 522 | 437 | 0% | 334 | 0% |
| linked-holds | 120 | 100% | 2436 | 2439 | 1.00 | 2442 | 2452 | 2714 | 0% | 2706 | 0% |
| linked-holds | 5000 | 100% | 1371 | 523 | 2.62 | 1709 | 870 | 644 | 0% | 658 | 0% |
| linked-holds | 50000 | 100% | 857 | 355 | 2.41 | 1141 | 563 | 466 | 0% | 438 | 0% |

**Against the targets.** The default is nowhere more than 1% slower than sequential. The target of 3 times on Zipf with a
hot account is **missed for blocks of 5,000**, and met in most runs for 50,000. The gains in the run above and three more:

| | 5,000 | 50,000 |
|---|---|---|
| 5% to the fee account | 2.70, 2.50, 2.63, 2.59 | 2.83, 3.47, 3.21, 3.00 |
| 50% | 2.92, 2.47, 2.49, 2.98 | 2.61, 3.25, 3.02, 3.75 |

When we last timed the stages, the applying thread took about a quarter of the sequential time, which caps the gain near
4. The rest goes on the first block's decoding and the last one's hashing, which overlap nothing, and on waking threads.
A replica hands its ledger a bounded batch of blocks, so in a cluster the gain lies between *default* and *alone*.

## Where each wins

**The default** beats both rivals in every row, and contention does not hurt it: hot accounts, empty accounts and binding
caps are its cheapest cases. There is nothing to detect and nothing to configure.

**Sequential** uses the least CPU: the default spends 10 to 65% more. Where cores are the limit, as with seven replicas on
one machine, one thread is the better setting.

**The scheduler** comes nearest, within a fifth to a third, on large blocks of links and of uniform traffic. Sorting steps into
shards and summing them costs more than the comparison and four additions that it saves. With balances near zero or caps
that bind it frees almost nothing.

**The optimistic executor** wins nowhere. Validating a bound check is as much work as making it. With binding caps it
executes each request three times over, and is slower than one thread. The trials had it winning once a transfer costs
more than about 1 µs of rules; ours cost a small fraction of that. If the ledger ever runs programs, measure again.

Two things are unfair to the rivals. One thread writes their net changes back, because undo records are kept by one. And a
hold ends a run, so on `linked-holds` they fall back to taking requests in order. A scheduler with tables sharded by thread
would also share out the cache misses that the default's one thread bears alone: that is the next design to try.

## How the default got there

Zipf with 5% to the fee account, 8 threads, gain over one thread, on the quiet machine. Single runs, whose gains vary by
about 0.3 at 5,000 and 0.5 at 50,000.

| Step | 5,000 | 50,000 |
|---|---|---|
| Three stages in lockstep; lookups, sorting and each level of the tree shared out | 1.7 | 1.7 |
| The applying thread shares nothing out; threads meet once a block, not once a level | 2.4 | 2.4 |
| Sorting and encoding leaves move off the applying thread | 2.3 | 2.4 |
| No lockstep: applying runs ahead of hashing | 2.5 | 3.3, 3.8 |
| Three pieces a thread, from one queue | 2.5, 2.8 | 2.7, 3.0 |
| All waiting blocks go into the trees together | 2.5 to 2.7 | 2.8 to 3.5 |

**Wrong guesses.**

- We expected about 370 ns a transfer on one thread, from the trials. It is about twice that. The trials had no decoding,
  deduplication, positions, blinds, undo records or root of requests, and on these virtual machines a profile shows the
  prefetch instructions themselves stalling, which we take to be address translation.
- Cutting each level of the tree evenly looked ideal, since no skew can unbalance it. But it made threads meet ten times a
  block, and a fifth of the profile was the kernel putting them to sleep and waking them.
- Shortening the applying thread's work by a sixth gained nothing, because in lockstep it was waiting for the hashing. Timing
  each stage showed this; we should have done that first.
- Keeping the allocator from returning memory to the system made no difference that we could see.

**When threads are woken.** Sharing a lone block of 2,000 among three threads gained 3 to 20% and cost 27 to 100% more CPU.
So a thread is woken for each 20 KiB of blocks that wait, and none for blocks under 12 KiB. At 60,000 transfers a second
execution stays on one thread; the others join in when blocks grow or a backlog forms, and sleep otherwise.

## Cold blocks of 120

In a cluster at 60,000/s a block of 120 takes 0.6 to 0.7 ms, three times what the table says: the thread sleeps between blocks and
comes back to cold caches. A profile there gave 28% to hashing, 18% to climbing the trees (half of that in prefetches), 10% to the rules and
8% to finding accounts. Huge pages were not missing: 469 of 496 MB were on them.

We tried each idea below in one process, by turns from block to block, with a sleep and 4 MB of other memory between blocks. Medians of three runs on a busy machine:

| | µs a block |
|---|---|
| As it was | 264, 267, 272 |
| **Fetch the first 256 transfers' accounts, keys, ranges and positions at once** (`warm_up`; kept) | 260, 257, 265 |
| Pad an odd number of hashes to one pass of SIMD | 266, 265, 271 |
| Climb in rounds of 16, not 32 | 264, 270, 274 |
| Prefetch one of a family's two cache lines | 280, 283, 288 |
| Prefetch all index entries before the first lookup | 265, 267, 272 |

So we gained **3%**, and no more. A separate trial showed why prefetching earlier cannot help much: a random 128-byte family costs about 30 ns
however it is asked for, even with no prefetch at all, and the core stalls until the misses have room. Three families to a page cost 20 ns each, so a
tiled tree would save some 10 µs. One codegen unit gave another 2%. What is left is spread thinly; the largest piece that needs no new format is the
allocation of a vector for each decoded batch, which with the trees' own allocations takes about a tenth.

## Fewer threads for a lone block: no gain

At 500,000/s page faults were 0.4% of a replica once it had warmed up, so freed memory is not being faulted in again; clearing pages shows only while the
process grows. But over a quarter of the ledger's threads' time was the kernel switching and waking them. In `kestrel-lab exec` a lone block of 16,000 was no slower on 3 threads than
on 8 (478 and 359 ns a transfer, against 440 and 676) and took less CPU (760 and 600, against 887 and 1,062). So we tried at most three
threads a block. In a cluster on a busy machine the ledger then took 0.78 and 0.75 cores against 0.95 and 0.83 at 750,000/s, and 0.95 against 1.00 at
1,000,000/s. Threads that had not changed fell by as much, and the waits were worse in two pairs of three, so we dropped it.
