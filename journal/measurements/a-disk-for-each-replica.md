# An old ledger with a disk for each replica

**Summary:** The daily peak with five days of payment ids, on a model of an ordinary cloud disk for each replica, before and after the budget for background work. The disks now have room to spare, but no machine was quiet enough to show 140 ms.

## The question

Does the daily peak keep a p99 of 140 ms with five days of ids, on disks of 250 MB/s and 7,000 operations a second? What do `aged` and `rebuild` give when no disk is shared?

Seven replicas, their disks' models and the load need some 21 cores. The development machine's runs show what the disks do, but its other work leaves their threads waiting for a core for longer than they run. Even with no disk and no old ids, it gave 156 ms. So the latency needs one quiet machine of 32 cores.

## On the development machine

Both builds have [the scale model's patch](../../experiments/model-disks/README.md), and no link-time optimisation. The load average was 60 to 220 on 32 cores. *Before* is `b385fea5`.

| Seven replicas, 250 MB/s and 7,000 a second, nothing cached | Answers | The busiest disk |
|---|---|---|
| Before, with filters as of 1 GiB | About half of the load. The run was cut off a minute after its end, with 1.4 million answers and events awaited. | 7,000 operations a second, of which 6,700 were random reads. A request took 17 ms. |
| After, as of 3 GiB | All, with a p99 of 269 ms and a longest wait of 379 | 2,960, of which 1,840 were random reads. It wrote 112 MB/s and read 48. A write took 0.6 ms, and 3.8 at the p99. |
| The same again | Leaders timed out from the fifth second on, and the run was cut off. | Idle during the stalls. Memory was short on the whole machine, which is the likely cause. |

The budget by itself had three replicas, 60 members, no signatures, and disks of 125 MB/s and 3,000 operations a second. It had five days' sweeps and a whole snapshot, but the index was cached and the filters took no reads. The floor is 42 ms, and each run lasted 34 s.

| In the order run, ms | p50 | Worst site's p99 | Longest | A payment's p99 | A write's p99 on the disk | Steal |
|---|--:|--:|--:|--:|--:|--:|
| After, but with each filter written at once | 67 | 110 | 162 | 267 | 24 | 0.4% |
| Before | 87 | 843 | 1,280 | 3,404 | 30 | 0.1% |
| After | 81 | 219 | 365 | 647 | 12 | 9.1% |
| Before | 89 | 240 | 338 | 3,128 | 30 | 0.6% |

Before, the waits rose at 26 s, when the snapshot became overdue, and were still rising as the load ended. After, they did not, and the second run's worst seconds were its first five. There was no time for a third pair.

## On a machine of its own

It had 32 virtual cores of an AMD EPYC. These are single runs of the daily peak, on disks of 250 MB/s and 7,000 a second unless stated, in this order. Each that ended had every answer, and none was wrong.

| Replicas | Build and ledger | p50 | Worst site's p99 | Longest | Steal | |
|--:|---|--:|--:|--:|--:|---|
| 7 | After; new, in memory | 118 | 156 | 196 | 0.8% | So this machine and build cannot show 140. |
| 7 | After; five days, uncached | 487 | 21,416 | 21,792 | 4.9% | Its first use of most of its memory. A write's p99 was 11 ms. |
| 7 | The same again | 195 | 378 | 491 | 2.8% | 25 cores were busy, ten of them in the kernel, and 40 to 75 threads were runnable. A write's p99 was 4.8 ms. |
| 3 | After; new | 65 | **94** | 141 | 14% | A payment's p99 was 202. |
| 3 | After; five days, uncached | 72 | **95** | 130 | 15% | A payment's p99 was 243. The busiest disk did 4,800 operations, wrote 130 MB/s and read 58. A write's p99 was 2.6 ms. |
| 3 | Before; five days, uncached, with the larger filters | | | | | It fell behind at once, and was cut off. Its disks were not full, so the host is the likely cause. |
| 3 | After; `aged` | 212 | 8,618 | 8,751 | 50% | The disks were nearly idle. It says nothing. |

## The answer

**The target is not shown.** With three replicas, five days of ids added 7 ms to the median and nothing that showed to the p99, although each gateway then has nearly twice the reads of the busiest of seven. With seven, the disks kept a third of their bytes and over half of their operations spare, but the cores were saturated. The model's disks take processor time, and fresh memory for every byte.

It needs seven machines with real disks. `aged` has no usable run, and `rebuild` has none at all.
