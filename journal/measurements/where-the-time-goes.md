# Where the time goes

**Summary:** At the daily peak a payment waits mostly for the network. Under the national load the machines mostly waited for each other: the leader held back the largest members while a third of the cores were idle.

[`check/time-table`](../../check/time-table) makes these tables from the replicas' own stamps and from `/proc`. The **limit** is the network's three hops to a majority and back, as the least transit times in the same run show them.
It leaves nothing for computing. The phases are timed from the leader's cut of each block. Of seven machines, "half" is the fourth and "90%" the sixth. A cell with two figures is the median / p99 over blocks or batches, in ms.
A batch counts as reaching its gateway when its socket was last read, so its first phase is overstated by up to one beat of 4 ms. Every run here is a single one, and had no wrong or missing answer.

## Before this work, at `d2957aed`

| | Daily | National, one site | National, seven machines |
|---|---|---|---|
| Signed operations a second: offered; carried | 120,000 with details; all | 1,000,000; 540,000 | 1,000,000; 320,000 |
| Members; accounts | 900; 3 million | 10,000; 10 million | 10,000; 10 million |
| Machines | seven replicas on 32 cores | four on 32 cores | seven of 8 cores, each with its members' generator |
| Worst site: limit; typical; slowest 1% | 115; 126; **136** | 115; 448; **10,991** | 116; 13,451; **34,538** |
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
| Why the last were last | They are farther away. | The largest members wait for credit, and in the leader's queue. | The same. Among replicas, the two whose hosts stole most. |

All these processors had AVX-512 IFMA. **The national runs had 10 million accounts, and not 250 million.** A lent machine has at most 8 cores and 32 GiB, which its generator and its checker had to share with the replica,
since the tunnels between machines carry too few packets for a site's members. The seven machines' packets were up to 60,000 bytes, and their links were not capped, although the replicas were told of 1 Gbit/s.

### The question for separate machines

On one machine, 10,000 members waited 10 s at only 300,000 operations a second, while threads waited for cores twice as long as they ran. Is that the sharing of 32 cores, or the design?
Seven machines of the national size can tell. **It was the design.** More load gave less:

| Offered a second | Carried | Worst p99, s | The rules' thread is busy | Idle cores of 8 |
|--:|--:|--:|--:|---|
| 300,000 | 292,000 | 3.6 | 44% | 2.0 to 3.2 |
| 600,000 | 437,000 | 13.2 | 44% | 1.5 to 3.9 |
| 800,000 | 457,000 | 11.8 | 52% | |
| 1,000,000 | 319,000 | 34.5 | 30% | 1.5 to 4.6 |

The leader named its own executor as the bottleneck in half of the samples, and a follower that had fallen behind in the rest. So we changed [how it paces the pipeline](../decisions/deep-pipeline.md), and the members' send interval.

The second question was how much of that idle time the leader's flow control could recover. Seven other machines could not tell: one was so slow that it took 300 ms for a block, and the runs overran their turns and gave no verdict.
They did show that such a machine held all seven to 120,000 to 300,000 a second.

## After the changes

The third question is whether seven machines of 8 cores and 32 GiB now carry the national load with its 250 million accounts, and what binds if they do not. Four such replicas and their load fill one machine's cores and its disk.
