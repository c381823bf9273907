# A block's way through a replica's threads

**Status:** current.

**Summary:** The applying thread keeps its core, finds its blocks prepared and its pages faulted in, and no longer keeps a list of offers for each payer. The ledger alone then executes two million signed operations a second on eight contended cores, where it executed 0.8. Inside a replica on shared hosts it has about a million, where it had 0.7.

## The problem

On seven machines the applying thread ran for 0.55 to 0.68 of a core and still fell behind, while a third of the cores were idle. The question for separate machines was where the rest of its time went, and whether priorities, time slices or a core of its own shorten that.
One machine could not say, since its cores are never idle and its host withholds none. A second run, as shipped, asked what each change gains by itself there, what a replica's memory holds under overload, and what seven replicas then carry.

A trial build read the clock and the thread's CPU time between the steps of each block. Switches changed every 2 or 2.5 s on all seven replicas at once, so that each variant met the same hosts. The ledger had 10 million accounts and 10,000 members.
Those runs were overloaded, their rate swung between 400,000 and 700,000 a second, and their answers were not checked.

## Why it fell behind

**The thread had no slack.** Its time on a core, its wait for one and what the host withheld add up to nearly all of a second. These are its ns an operation, as shipped, with the hosts withholding 1.3 cores of 8:

| Step | With five changes switched off: clock; CPU | With all: clock; CPU |
|---|--:|--:|
| Decoding, or waiting for that | 171; 80 | 111; 65 |
| Signatures, or waiting for them | 89; 36 | 93; 34 |
| Waiting for the state's lock | 73; 3 | 1; 1 |
| The rules | 832; 658 | 583; 501 |
| The commit | 76; 63 | 84; 57 |
| Waking the hashers | 108; 12 | 36; 8 |
| Finalizing, seals and reads | 53; 30 | 50; 26 |
| **All** | **1,400; 880** | **957; 693** |

- **It lost its core to the threads that it woke.** Waking the hashers cost it 12 ns an operation of CPU time, and 108 by the clock. The members' threads preempted it too, and it waited for a core half as long as it ran.
- **A wake-up is slow on these machines even when all cores are idle.** On five of seven the median was 60 to 112 µs and on another 239. The seventh had 81, but put one woken thread in eight on its waker's core. The p90 was up to 2.1 ms.
  A replica has 11,000 switches a second, so about a core of its threads' wait is that latency, by arithmetic. We did not trace the rest into the kernel, whose command line has `sched_vcpu_pack=15`.
- **A fresh huge page took 3.8 and 6.2 ms** on two of these hosts. Faults were 9% of the thread's samples on one machine and 18% on another, since a young ledger's tables and an overloaded replica's heap grow by 50 MB a second.
- **Each payer had a list of offers in each block,** in an ordered map of its own, though nearly all offers are answered long before they expire.
- **A block that came during another was not seen until that one ended,** so a replica that was one block behind decoded and verified on the applying thread.
- **A waiting snapshot got the lock between a block's rules and its commit,** because the lock is fair after a long hold.
- By reading, a finalization also waited for the hasher's whole round of blocks, and a replica that is behind finalizes each block as soon as it is reported. That fix had no switch, and has a test and no figure.

## The roofline of the serial part

On one such host, a dependent miss of the cache took 106 ns among 4 MiB and 297 ns among 2 GiB, so the third level of the cache is of no use. With 64 prefetches together a line took 2 and 8 ns. Two other hosts had 16 and 55 ns among 2 GiB.
An operation touches [about 23 lines](lean-execution.md#what-stands-in-the-way), so the limit is about 185 ns, or 5 million a second, on the first host and 370 on the second. The example takes 300 to 540 among 100 million accounts, and a replica 690.

## What each change gave by itself

The first column is the applying thread's time by the clock on seven replicas, in ns an operation, against 957 with all changes. Differences under a tenth are within that run's noise. The second has turns of the example `national` on eight cores of one machine.

| Change | Seven replicas, without it | The example: without; with |
|---|--:|---|
| The thread lowers its nice value by 10 | 1,227. It waited 0.27 cores in place of 0.12 | Beside eight busy processes, on the old build: 1,119, 1,778, 1,708; 728, 793, 727 |
| A cohort of offers is one list until it falls due | 1,044, and the rules 647 in place of 583 | CPU time: 595, 482, 551, 660; 415, 418, 439, 512 |
| A block is prepared as soon as it is queued, up to 4 MiB ahead, and the lowest first | 920, so **no gain was shown there** | At 1.8 million a second, the median ms to a header: 41.8, 15.4, 11.5, 18.1; 14.7, 10.0, 10.8, 10.5. Beside four busy processes: 573, 527, 605, 612; 503, 560, 389, 453 |
| Other threads fault in the tables' next pages, and renew the heap's reserve after 100,000 requests | 979, and the rules 636. Faults are now 1% of its samples | |
| The lock is held from the rules to the commit | 923, but 31 of that waiting for the lock in place of 1 | |
| Prefetching the verdicts, all lines of a member's row and two further buckets. A read of an unchanged table searches no undo records | Not timed by themselves. The first three were 45 of 533 ns in a profile | |

[Checksums of rows](../bugs/server/corrupt-row-is-read.md) came later. They add about 5 ns by a profile, and the medians of twelve turns side by side were 392 and 400.

The example, as shipped, ran on each of seven machines with 100 million accounts, old and new in turn. The last header was the same. These are ns an operation by the clock, as the median and the range of fourteen turns:

| | `b385fea5` | Now |
|---|--:|--:|
| All blocks waiting, on idle cores | 667 (499 to 1,878) | 434 (310 to 1,041) |
| The same, beside eight busy processes | 1,215 (998 to 2,133) | **501** (418 to 1,055) |
| The applying thread's CPU time, on idle cores | 654 (492 to 911) | 422 (298 to 538) |
| All threads' CPU time | 1,856 | 1,617 |
| At a million a second: the median ms to a header, of seven turns | 16.1 (7.3 to 260) | 7.5 (6.5 to 36.7) |

On one of the seven the new build was the slower on idle cores, by the clock and not by its CPU time.

## Options that lost

These are from the first run, which was built without inlining across units. Its baseline was 2,631 ns by the clock and 1,490 of CPU time, and one host withheld five cores.

| | Clock; CPU | The thread's wait, in cores |
|---|--:|--:|
| **Nice -10 for the applying thread alone** | **1,715; 1,349** | **0.08** |
| A core for it alone, by affinity | 1,878; 1,397 | 0.11 |
| Nice -5 for it, the stages, the protocol, the peers and the log | 2,239; 1,466 | 0.18 |
| Nice 5 for all others than those | 2,238; 1,515 | 0.17 |
| Time slices of 0.3 to 1 ms for those | 2,220; 1,448 | 0.21 |
| `SCHED_BATCH` for all others than those | 2,451; 1,537 | 0.21 |

A core of its own needs no privilege, but replicas that share a machine would have to agree on their cores. The variants that raise the stages too gain little, since those then preempt the applying thread as before. That may be why [priorities lost earlier](../measurements/national-at-full-size.md#without-the-disk).
Where seven replicas share 32 cores, [the priority cost a crowd and a flood](../measurements/speed-beside-0-4.md#without-the-early-catch-up) about a fifth of their p99, in three runs each. So a replica that listens for its peers on loopback does not raise it.
In the second run, nice -5 for the protocol, the peers and the log as well cut their waits from 0.75 to 0.61 cores, which is within its noise. It was not built.

- **Our first bound on the mixed lists was a million offers in all.** An overload passes that, so the gain went when it was most needed. Four million took 0.85 s to split in one block. The bound is now on the offers whose deadlines lie within 65 ms.
- **We expected a halted processor to draw wake-ups onto busy cores.** On six idle machines of seven it did not.
- **We did not build** joined blocks for a replica that is behind, which would save only the commit's tenth, or requests as views, which would save a few percent of a replica's CPU time and change `Operation` for every crate.

## Seven replicas at 700,000 a second

Each build ran once for 20 s, on the same fourteen machines and with 10 million accounts. All 14 million operations were answered, and none wrongly. The new build has only this page's changes.
**The hosts withheld twice as much from the old build,** so the pair overstates the gain.

| Site | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|--:|
| `b385fea5`: p99, ms | 4,166 | 12,692 | 8,074 | 4,760 | 3,621 | 10,869 | 11,338 |
| Its bare probe's p99 | 224 | 107 | 110 | 83 | 148 | 116 | 221 |
| Its stolen cores | 2.7 | 0.3 | 0.4 | 0.7 | 1.5 | 1.5 | 3.6 |
| Now: p99, ms | 382 | 1,054 | 408 | 1,098 | 382 | 437 | 562 |
| Its bare probe's p99 | 133 | 118 | 114 | 91 | 125 | 129 | 288 |
| Its stolen cores | 0.3 | 0.6 | 0.5 | 1.3 | 0.3 | 1.3 | 0.8 |

Where the new build's time went, in 4 s from the tenth second. Cells with two figures are the median / p99, in ms.

From the cut until a replica:

|  | Half of them | All but one | The last | The network's limits |
|---|--:|--:|--:|--:|
| has the block | 33.0 / 44.9 | 44.4 / 55.7 | 50.6 / 73.0 | 27 / 37 / 46 |
| has executed it | 45.0 / 60.8 | 55.6 / 86.9 | 61.6 / 125.6 | 27 / 37 / 46 |
| has voted | 49.1 / 66.7 | 61.1 / 95.9 | 69.9 / 229.5 | 27 / 37 / 46 |
| knows that it is final | 87.3 / 106.5 | 94.4 / 118.6 | 100.3 / 139.3 | 60 / 66 / 77 |

A batch's wait, and what each step adds to the network's limit:

| Replica | Limit | Batch at its gateway | To the cut | Block's way | Execute | Then to vote | A write and sync | Votes' way | Cut to final | Answer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 102.4 | 149.2 / 184.9 | 12.5 / 44.1 | 4.1 / 17.7 | 5.6 / 17.7 | 1.6 / 10.8 | 1.8 / 12.2 | 3.5 / 17.0 | 28.0 / 58.6 | 1.5 / 10.3 |
| 1 | 82.6 | 138.1 / 212.0 | 19.0 / 83.0 | 7.0 / 43.9 | 13.5 / 65.9 | 5.9 / 89.5 | 4.7 / 36.8 | 5.6 / 31.2 | 28.0 / 74.3 | 2.0 / 27.6 |
| 2 | 84.1 | 125.3 / 162.6 | 12.8 / 43.9 | 3.8 / 14.0 | 5.8 / 36.3 | 1.8 / 11.3 | 2.0 / 10.0 | 3.4 / 17.4 | 24.7 / 43.3 | 1.0 / 8.3 |
| 3 | 53.7 | 102.7 / 145.7 | 10.4 / 52.1 | 0.0 / 0.0 | 7.0 / 24.6 | 4.1 / 23.2 | 3.4 / 22.5 | 5.4 / 26.7 | 29.8 / 57.4 | 1.5 / 8.7 |
| 4 | 92.6 | 138.9 / 198.9 | 15.0 / 67.7 | 4.4 / 26.5 | 7.3 / 40.4 | 2.6 / 24.7 | 2.3 / 16.0 | 3.7 / 21.4 | 25.9 / 57.3 | 1.5 / 8.4 |
| 5 | 86.8 | 139.8 / 206.1 | 19.3 / 77.3 | 6.4 / 25.0 | 11.6 / 49.1 | 5.4 / 32.5 | 4.4 / 32.0 | 4.9 / 21.3 | 30.3 / 54.2 | 1.5 / 8.8 |
| 6 | 114.5 | 156.4 / 204.6 | 17.9 / 49.9 | 6.1 / 21.4 | 9.0 / 27.9 | 4.1 / 19.0 | 3.8 / 16.1 | 4.7 / 20.1 | 18.3 / 55.9 | 1.5 / 11.5 |

In cores. A thread that does none of these waits for a message or a timer:

| Threads | Computing | In the kernel | Waiting for a core | Waiting for the disk |
|---|--:|--:|--:|--:|
| a replica: all | 2.58 | 1.13 | 3.68 | 0.14 |
| a replica: clients | 0.75 | 0.31 | 1.38 | 0.00 |
| a replica: archive | 0.32 | 0.32 | 0.21 | 0.00 |
| a replica: stage | 0.51 | 0.06 | 0.87 | 0.00 |
| a replica: execution | 0.44 | 0.07 | 0.14 | 0.00 |
| a replica: replica | 0.29 | 0.06 | 0.31 | 0.00 |
| a replica: log | 0.02 | 0.17 | 0.17 | 0.14 |
| a replica: peers | 0.09 | 0.08 | 0.29 | 0.00 |
| a replica: feeds | 0.11 | 0.01 | 0.10 | 0.00 |
| a replica: prefault | 0.00 | 0.04 | 0.02 | 0.00 |
| a replica: admin | 0.02 | 0.01 | 0.03 | 0.00 |
| a replica: reads | 0.01 | 0.00 | 0.09 | 0.00 |
| a replica: chores | 0.01 | 0.00 | 0.04 | 0.00 |

The replicas ran on 3.47, 4.02, 3.59, 3.65, 3.78, 3.77, 3.68 cores.
Their execution threads ran + waited for a core: 0.48 + 0.11, 0.53 + 0.19, 0.49 + 0.10, 0.52 + 0.15, 0.51 + 0.13, 0.56 + 0.17, 0.49 + 0.14.
Idle cores of each machine: 2.9, 2.0, 2.7, 2.0, 2.5, 1.9, 1.9.
Stolen cores of each machine: 0.3, 0.5, 0.4, 1.1, 0.1, 1.1, 1.3.

## Memory under overload

A trial allocator counted one replica's live bytes by thread and size, while a million a second were offered for 78 s. With 10 million accounts it grew from 1.1 to 6.3 GiB. The parts were told by their threads and sizes.

| GiB | That run, at most | 250 million accounts, by arithmetic | What bounds it |
|---|--:|--:|---|
| Accounts and their indexes | 0.8 | 19.3 | |
| Payment ids and their index | about 1.0 | 1.3 | 2²⁵ rows |
| Open offers, whose answers are late | over 1.2 | 2.6 | 18.6 million, by the rules |
| Their table's old copy, while it moved | 1.0 | 0 | [It no longer moves](../bugs/server/table-of-offers-moves-under-overload.md) |
| Tables of members' keys | 0.2 | 0.2 | the keys |
| Blocks on their way, and feeds | 0.4 and 0.5 | 0.9 | windows and the feeds' cache |
| Connections, as members move | 0.8 | 0.8 | budgets |
| Free in the allocator | about 1.5 | 0 | It is given back at the limit |

So nothing grew without a bound, but the bounds add up to 25 GiB at 250 million accounts, before the rows that a snapshot keeps and an old ledger's filters. **That ledger can still reach the default limit of a 32 GiB machine in a long overload.** We did not run that size.
The index of accounts could give up 0.9 GiB by being two thirds full, at the price of longer searches and an earlier move. It was not tried.

## What stands in the way

- **A replica's applying thread takes 690 ns where the example's takes 420.** About 100 is decoding and signatures that it does while it keeps up. Its rules also ran among millions of open offers, beside threads that share its caches.
- **A million a second was not carried.** With that offered, replicas executed about 540,000, the lead moved in most spans of 10 s, and the applying threads were idle for about half of the time. So execution did not bind there.
- **At 700,000 a batch takes 185 to 212 ms at the p99 of the slower gateways,** and its members wait twice that or more, with send intervals of 137 to 276 ms.
- **The history's one thread is now the busiest,** at 0.64 cores and 0.21 of waiting. Half of that is in the kernel.
