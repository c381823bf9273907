# Where the time goes

**Summary:** At the daily peak a payment waits mostly for the network. Under the national load the leader held back the largest members while a third of the cores were idle. One quiet machine now carries a million a second at 280 ms. On seven contended ones, with 250 million accounts, the slowest follower set a far lower rate.

[`check/time-table`](../../check/time-table) makes these tables from the replicas' own stamps and from `/proc`. The **limit** is the network's three hops to a majority and back, as the least transit times in the same run show them.
It leaves nothing for computing. The phases are timed from the leader's cut of each block. Of seven machines, "half" is the fourth and "90%" the sixth. A cell with two figures is the median / p99 over blocks or batches, in ms.
A batch counts as reaching its gateway when its socket was last read, so its first phase is overstated by up to one beat of 4 ms. Every run here is a single one, and had no wrong or missing answer unless it is said to have no verdict.

## Before this work, at `d2957aed`

| | Daily | National, one site | National, seven machines |
|---|---|---|---|
| Signed operations a second: offered; carried | 120,000 with details; all | 1,000,000; 540,000 | 1,000,000; 320,000 |
| Members; accounts | 900; 3 million | 10,000; 10 million | 10,000; 10 million |
| Machines | seven replicas on 32 cores | four on 32 cores | seven of 8 cores, each with its members' generator |
| The worst site's members: limit; typical; slowest 1% | 115; 126; **136** | 115; 448; **10,991** | 116; 13,451; **34,538** |
| Times the limit, at the p99 | 1.2 | 96 | 300 |
| A batch until its cut, above the limit, at the farthest gateway | 6.3 / 10.7 | 15 / 731 | 133 / 9,769 |
| Has the block: half; 90%; last | 27 / 30; 37 / 41; 46 / 49 | 29 / 35; none; 39 / 44 | 39 / 88; 45 / 129; 65 / 177 |
| Its limit | 27; 37; 46 | 27; none; 37 | 33; 37; 54 |
| Has executed it | 30 / 34; 40 / 44; 49 / 52 | 38 / 48; none; 47 / 60 | 44 / 91; 59 / 131; 77 / 180 |
| Has synced it and voted | 32 / 38; 42 / 48; 51 / 58 | 43 / 54; none; 50 / 67 | 48 / 110; 69 / 139; 88 / 284 |
| Knows that it is final | 66 / 71; 71 / 78; 83 / 89 | 95 / 110; none; 106 / 123 | 89 / 148; 97 / 156; 103 / 181 |
| Its limit | 61; 66; 78 | 78; none; 91 | 62; 69; 70 |
| A replica's cores: computing; in the kernel, mostly sending | 1.71; 0.30 | 4.53, of which 1.34 stand in for members; 0.35 | 1.53; 0.66 |
| Its threads waiting for a core; for the disk | 0.12; 0.28 | 1.76; 0.43 | 2.22; 0.49 |
| The thread that applies the rules is busy | 50% | 65% | 30% |
| Idle cores; stolen | 10.5 of 32; 1.3 | 7.4 of 32; 3.9 | 1.5 to 4.6 of 8; 0 to 1.9 |
| Why the last were last | They are farther away. | The largest members wait for credit, and in the leader's queue. | The same. The two replicas whose hosts stole most were slowest to vote. |

All these processors had AVX-512 IFMA. **The national runs had 10 million accounts, and not 250 million.** A lent machine has at most 8 cores and 32 GiB, which its generator and its checker had to share with the replica,
since the tunnels between machines carry too few packets for a site's members. The seven machines' packets were up to 60,000 bytes, and their links were not capped, although the replicas were told of 1 Gbit/s.

### The question for separate machines

On one machine, 10,000 members waited 10 s at only 300,000 operations a second, while threads waited for cores twice as long as they ran. Is that the sharing of 32 cores, or the design?
Seven machines of the national size can tell. **It was the design.** The rate stopped rising with cores idle, and then fell:

| Offered a second | Carried | Worst p99, s | The rules' thread is busy | Idle cores of 8 |
|--:|--:|--:|--:|---|
| 300,000 | 292,000 | 3.6 | 44% | 2.0 to 3.2 |
| 600,000 | 437,000 | 13.2 | 44% | 1.5 to 3.9 |
| 800,000 | 457,000 | 11.8 | 52% | 2.2 to 3.4 |
| 1,000,000 | 319,000 | 34.5 | 30% | 1.5 to 4.6 |

The leader named its own executor as the bottleneck in half of the samples, and a follower that had fallen behind in the rest. So we changed [how it paces the pipeline](../decisions/deep-pipeline.md), and the members' send interval.

The second question was how much of that idle time the leader's flow control could recover. Seven other machines could not tell: one was so slow that it took 300 ms for a block, and the runs overran their turns and gave no verdict.
They did show that such a machine held all seven to 120,000 to 300,000 a second.

## After the changes, on one machine

These ran at `1b5e5682` on a quiet EPYC with 32 cores and **no** IFMA, so they are not of the first table's machine. The national run has 10 million accounts, lasts 12 s, and keeps its data in memory, since four replicas write more than that disk sustains.

| | Daily | National, one site |
|---|---|---|
| Signed operations a second: offered; carried | 120,000 with details; all | 1,000,000; all |
| The worst site's members: limit; slowest 1% | 115; **133** | 115; **280** |
| Times the limit | 1.2 | 2.4 |
| A batch at the farthest gateway: typical; slowest 1% | 127; 132 | 148; 197 |
| Of that, until its cut, above the limit | 6.1 / 9.8 | 9 / 35 |
| Has the block: half; 90%; last | 27 / 29; 38 / 40; 47 / 49 | 29 / 36; none; 39 / 45 |
| Has executed it | 30 / 32; 40 / 44; 49 / 52 | 47 / 78; none; 56 / 86 |
| Has synced it and voted | 31 / 35; 42 / 47; 51 / 55 | 48 / 80; none; 57 / 88 |
| Knows that it is final | 66 / 70; 71 / 76; 83 / 87 | 100 / 129; none; 112 / 138 |
| A replica's cores: computing; in the kernel | 1.35; 0.55 | 4.89, with what stands in for members; 0.59 |
| Its threads waiting for a core; for the disk | 0.98; 0.18 | 3.42; 0 |
| Idle cores; stolen | 12.3; 0.1 | 5.5; 0.1 |
| Why the last were last | They are farther away. | Likewise. |

The machine is now busy under the national load, with 1.6 cores of each replica in the stages that check signatures and hash. By the difference between the members' wait and the gateway's, about 80 ms are spent in the send interval.

## After the changes, on seven machines

The third question is whether seven machines of 8 cores and 32 GiB now carry the national load with its 250 million accounts, and what binds if they do not. Four such replicas and their load fill one machine's cores and its disk.

**They did not carry it, and the run has no verdict.** It had the lanes' loop, the lean executor and the first form of the deeper pipeline, without link-time optimisation. It offered 400,000 a second, then 700,000 and then a million, for 52 s in all.
Draining that took 220 s, which is about 175,000 a second, and ended as the disks of 19 GB filled. The checker then took 9 GB beside a replica of 24, and three replicas were killed for lack of memory. So no answer was checked, and the members' own waits were lost.

| 250 million accounts, while it offered | 400,000 | 700,000 | 1,000,000 |
|---|---|---|---|
| A batch at the farthest gateway: limit; typical; slowest 1% | 115; 155; 425 | 115; 166; 5,209 | 113; 161; 22,607 |
| The worst gateway's slowest 1% | 1,294 | 5,209 | 32,038 |
| Has the block: half; 90%; last | 32 / 41; 44 / 58; 52 / 65 | 32 / 45; 43 / 58; 49 / 79 | 30 / 40; 41 / 53; 51 / 73 |
| Has executed it | 44 / 64; 71 / 130; **246 / 381** | 54 / 86; 79 / 197; **142 / 361** | 43 / 86; 93 / 189; **145 / 364** |
| Has synced it and voted | 47 / 68; 76 / 250; **999 / 2,133** | 56 / 91; 85 / 803; **273 / 1,715** | 45 / 91; 100 / 479; **391 / 1,414** |
| Knows that it is final | 80 / 105; 101 / 135; 246 / 382 | 95 / 135; 105 / 197; 145 / 361 | 87 / 133; 103 / 189; 145 / 364 |
| A replica's cores: computing; in the kernel | 1.94; 0.73 | 2.24; 0.72 | 2.14; 0.69 |
| Its threads waiting for a core; for the disk | 2.30; 0.21 | 3.56; 0.18 | 3.18; 0.19 |
| Idle cores of 8; stolen | 2.1 to 4.1; 0 to 2.0 | 1.8 to 3.3; 0.1 to 2.3 | 1.9 to 3.7; 0.2 to 2.0 |
| The last to execute, and its stolen cores | replica 4, 1.5 | replica 4, 0.9 | replica 5, 0.9 |

Each machine's generator took 0.8 to 1.0 cores, and its tunnel 0.4. A replica's memory peaked at 22.6 to 23.4 GiB. A snapshot was being written throughout, though less in the last column.

**Here it is the tail,** which the earlier run at 600,000 had too. Half of the replicas execute a block within 12 to 23 ms of its arrival, but the last needs 100 to 200. In 13 of 14 samples the leader was waiting for such a follower, at 147,000 to 197,000 a second.

To tell the size from the build, the same machines then ran both builds among 3 million accounts at 300,000 a second, once each. Every answer was right. The p99 at the seven sites was 7.1 to 10.9 s at `d2957aed`.
At `ac32429b` it was 0.6 to 0.7 s at five sites, and 3.9 and 4.1 s at two whose hosts withheld 1.6 and 3.1 cores. One host withheld 3.9 in the old build's run. Two runs at 500,000 gave no whole result, and we gave the machines back.
The rule for a follower that is behind [changed after all these runs](../decisions/deep-pipeline.md#the-options), and has not run on separate machines since.

## What stands in the way

1. **The slowest follower sets everybody's rate.** The leader waits for a follower that is nearly as fast as the majority, so that its members keep their gateway. But it compares mean rates, and an executor that always holds a block has the mean that it is fed.
   So by our reading a slow one passes that test too. It should be judged by its capacity, and left behind if it is slow, with its members moved. That move costs the others CPU time, so it needs a timed scenario with overlapping stages, which the simulator lacks.
2. **Threads wait for a core as long as they run, with a third of the cores idle.** All lanes wake on one beat, and a block passes four threads. Priorities for the block's threads were not tried.
3. **The thread that applies the rules** was half busy at 175,000 a second on those machines, which is four times [what it takes alone](../decisions/lean-execution.md). We did not separate the snapshot's pins, first touches of memory and the hosts.
4. **The machines that we can borrow cannot show the target.** Their hosts withheld up to half of a machine's cores, and one has no room for both a replica and its checker.

The protocol's own thread is not in the way yet. It takes 0.2 to 0.6 cores, and its profile is flat: a fifth is sending, and a fifth is five passes over each block's requests and events.
