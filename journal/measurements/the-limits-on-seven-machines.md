# The limits on seven machines

**Summary:** The national load, an overload and faults on seven machines of 8 cores, before and after the work on speed for 0.5.0.

## The questions

One machine cannot give seven replicas 8 cores each, and its proxy hides TCP. Each question was written down before its run.

1. At b385fea5, with the collapse fixed, where does the time go at 200,000, 700,000 and a million signed operations a second? Does an overload of 1.5 million, or a blackout, still leave a backlog of minutes?

## The machines

Seven virtual machines of 8 cores and 32 GiB (AMD EPYC with AVX-512 IFMA) held the replicas, and seven of 5 cores their sites' members. Round trips were twice [the reference delays](../../crates/wan/wan7.csv).
Traffic went through tunnels on the machines' own cores, in packets of up to 60,000 bytes. The hosts withheld cores, by amounts that changed every second, so each site stands beside its steal and a bare probe, which takes the same three hops with no work.
Each site replayed the whole log and checked its own answers. Times are in ms, and each case ran once unless several figures are given.

## Before: b385fea5

### The national load

10,000 members and 10 million accounts offered 200,000 signed operations a second until 12 s, 700,000 until 30 s, a million until 45 s, two million until 60 s, and 200,000 until 85 s.
No answer was wrong. The checks of sites 1 and 5 ended after the records had been gathered, so the rates are those of the other five, scaled by their share. A few hundred of site 1's 12 million requests had no answer, and its longest wait was 83 s.

| Offered | Carried | Median p99 of 100 ms, over the sites | Leader | Not serving |
|--:|--:|--:|---|---|
| 200,000 | all | 137 to 190 | 3 | |
| 700,000 | nearly all | 306 to 746 | 3 | 4 and 6, for a time |
| 1,000,000 | 500,000 to 830,000 | seconds | 3 | 5 |
| 2,000,000 | 410,000 to 610,000 | seconds | 3, 2, 4, 5 | 5, 6 |
| The backlog | 680,000 to 790,000 | | 5, 3 | 0, 1, 6 |

The backlog was gone about 55 s after the overload, against 170 s in 0.4.0. The limit for one request is the network's 115 ms. The limit for the rate, at the 4.7 µs of CPU time that a replica spent on an operation, is 1.7 million on 8 cores.

| Site | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Stolen cores: mean | 0.7 | 0.9 | 0.3 | 0.5 | 1.7 | 1.6 | 1.7 |
| Stolen cores: worst second | 2.0 | 2.6 | 1.8 | 2.3 | 3.7 | 5.2 | 4.4 |
| The probe's p99 | 147 | | 157 | 111 | 195 | | 220 |

#### Where the time goes at 700,000

Replica 3 led, and cut 606 blocks. Cells with two figures are the median / p99, in ms.

From the cut until a replica:

|  | Half of them | All but one | The last | The network's limits |
|---|--:|--:|--:|--:|
| has the block | 33.1 / 74.2 | 47.3 / 89.3 | 53.1 / 225.6 | 27 / 37 / 46 |
| has executed it | 49.7 / 92.8 | 73.7 / 226.3 | 122.7 / 521.9 | 27 / 37 / 46 |
| has voted | 53.8 / 93.3 | 78.4 / 1307.6 | 379.6 / 2022.5 | 27 / 37 / 46 |
| knows that it is final | 95.8 / 133.9 | 108.2 / 227.3 | 126.0 / 528.2 | 60 / 66 / 78 |

A batch's wait, and what each step adds to the network's limit:

| Replica | Limit | Batch at its gateway | To the cut | Block's way | Execute | Then to vote | A write and sync | Votes' way | Cut to final | Answer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 102.3 | 159.1 / 352.2 | 15.9 / 208.0 | 4.3 / 26.8 | 10.0 / 117.7 | 1.6 / 226.9 | 2.0 / 8.3 | 2.4 / 15.1 | 38.9 / 112.7 | 0.7 / 4.1 |
| 1 | 82.6 | 178.6 / 538.2 | 27.0 / 391.5 | 8.0 / 60.0 | 47.6 / 198.6 | 28.6 / 1578.6 | 4.4 / 32.4 | 5.5 / 34.0 | 47.8 / 182.1 | 0.7 / 8.3 |
| 2 | 84.1 | 130.1 / 325.8 | 16.8 / 213.5 | 5.6 / 50.4 | 13.1 / 62.8 | 2.0 / 11.6 | 2.3 / 10.6 | 2.9 / 17.4 | 28.4 / 60.0 | 0.8 / 4.8 |
| 3 | 53.7 | 112.2 / 1840.4 | 17.6 / 288.2 | 0.0 / 0.0 | 24.0 / 71.5 | 6.6 / 29.6 | 5.3 / 30.9 | 6.2 / 28.5 | 34.2 / 69.5 | 1.3 / 2115.9 |
| 4 | 92.5 | 145.2 / 333.9 | 15.5 / 205.5 | 4.8 / 16.8 | 10.2 / 64.5 | 1.7 / 9.2 | 2.2 / 9.0 | 2.8 / 16.3 | 33.7 / 79.6 | 0.8 / 6.3 |
| 5 | 86.5 | 141.8 / 349.1 | 17.2 / 227.9 | 6.2 / 49.7 | 13.1 / 46.4 | 2.7 / 15.9 | 2.9 / 17.2 | 4.2 / 30.3 | 36.5 / 74.4 | 0.7 / 6.3 |
| 6 | 115.3 | 176.4 / 745.1 | 24.9 / 269.2 | 10.6 / 188.2 | 48.8 / 461.6 | 8.1 / 1831.6 | 4.3 / 93.2 | 8.4 / 185.3 | 36.0 / 450.3 | 0.9 / 16.2 |

In cores. A thread that does none of these waits for a message or a timer:

| Threads | Computing | In the kernel | Waiting for a core | Waiting for the disk |
|---|--:|--:|--:|--:|
| a replica: all | 2.18 | 1.14 | 3.05 | 0.23 |
| a replica: clients | 0.51 | 0.28 | 0.92 | 0.00 |
| a replica: archive | 0.28 | 0.28 | 0.17 | 0.01 |
| a replica: execution | 0.45 | 0.10 | 0.22 | 0.00 |
| a replica: stage | 0.38 | 0.03 | 0.57 | 0.00 |
| a replica: replica | 0.24 | 0.07 | 0.24 | 0.00 |
| a replica: peers | 0.08 | 0.08 | 0.21 | 0.00 |
| a replica: log | 0.01 | 0.14 | 0.13 | 0.17 |
| a replica: snapshots | 0.03 | 0.11 | 0.10 | 0.04 |
| a replica: feeds | 0.11 | 0.02 | 0.08 | 0.00 |
| a replica: ledger | 0.04 | 0.01 | 0.25 | 0.00 |
| a replica: admin | 0.01 | 0.01 | 0.03 | 0.00 |
| a replica: reads | 0.02 | 0.00 | 0.06 | 0.00 |

The replicas ran on 3.43, 3.25, 3.32, 3.76, 3.20, 3.15, 3.13 cores.
Idle cores of each machine: 2.8, 1.9, 2.7, 1.5, 2.8, 2.2, 1.7.
Stolen cores of each machine: 0.4, 1.8, 0.8, 1.6, 0.9, 1.5, 2.5.

The last were last because their hosts withheld most: replicas 1 and 6 lost 1.8 and 2.5 cores. The others waited for them, since a batch took up to 200 ms to be cut at every gateway, while no machine was fully busy.
So the work has three parts: the leader must not wait for the slowest, a block must pass fewer threads, and the members of a slow gateway must leave it.

### A blackout

At the daily peak, all seven lost power at 7 s and were started at 27 s. Every request was answered rightly.

| | 0.4.0 | b385fea5 |
|---|--:|--:|
| Longest wait | 44.6 s | 29.4 s |
| From the start until latency was normal | 40 s | 14 s |
| The drain's rate, a second | 150,000 to 280,000 | 340,000 to 550,000 |
| Replicas that the drain pushed into catching up | 3 | 2, until 7 and 11 s after it |

The figures of 0.4.0 are from an earlier day, on other hosts.

## After

The question: with all the work on speed together, as shipped, what is the p99 at 700,000 a second, what is carried at a million and at two million, and where does the time go?

This is one run of `2caee471`, with 4 cores for each site's members. It offered 200,000 a second until 3 s, 700,000 until 26 s, a million until 36 s, and two million until 42 s. The start was not run beside it.
Sites 1, 2, 3 and 6 had all their answers, and none was wrong. The checks of the other three had not ended when the machines were given back. Rates are those of the log, and so include repeats.

**No target was met.** That build also sent a follower into catch-up at its first backlog, [which was then taken back](../decisions/majority-pace.md#what-failed-and-wrong-guesses). It did so nine times here, eight of them within 10 blocks of the others, so the figures from 12 s on are partly that defect's.

| Offered | Ordered | Median p99 of 100 ms, over those four sites | Leader | Not serving |
|--:|--:|--:|---|---|
| 200,000 | all | 134 to 168 | 3 | |
| 700,000, from 6 to 12 s | all | 195 to 306 | 3 | |
| 700,000, from 12 to 24 s | 620,000 to 700,000 | 448 to 2,613 | 3 | 0 and 1, and then 2 |
| 1,000,000 | 575,000 to 800,000 | seconds | 3 | 0, 1, 2 |
| 2,000,000 | 500,000 to 660,000 | seconds | 3 | 0, 1, 2 |
| The backlog, until 60 s | 530,000 to 630,000 | | 3 | |

The lead stayed in place through the overload, and first moved at 65 s. The longest wait was 43 s.

| Site | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Stolen cores: mean | 1.6 | 0.8 | 0.7 | 0.1 | 0.2 | 0.4 | 0.3 |
| Stolen cores: worst second | 2.8 | 1.2 | 1.2 | 0.3 | 0.4 | 0.7 | 0.5 |
| The probe's p99 | | 147 | 134 | 82 | | | 213 |

At the farthest site the bare probe alone took 213 of the 230 ms that are the target.

### Where the time goes at 700,000, from 14 s

Replicas 0 and 1 were the last because they were catching up.

1 of 7 replicas cast no vote. Their clocks are taken as true.
Replica 3 led, and cut 295 blocks. Cells with two figures are the median / p99, in ms.
A step that had not ended 2 s after the watch counts as inf.

From the cut until a replica:

|  | Half of them | All but one | The last | The network's limits |
|---|--:|--:|--:|--:|
| has the block | 37.9 / 72.0 | 110.5 / 1223.4 | 1260.4 / inf | 27 / 30 / 37 |
| has executed it | 72.7 / 142.3 | 602.7 / 1241.0 | 1281.4 / inf | 27 / 30 / 37 |
| has voted | 79.1 / 167.8 | 2367.1 / 4256.3 | inf / inf | 27 / 30 / 37 |
| knows that it is final | 124.7 / 226.4 | 603.0 / 1241.2 | 1281.8 / inf | 62 / 66 / 79 |

A batch's wait, and what each step adds to the network's limit:

| Replica | Limit | Batch at its gateway | To the cut | Block's way | Execute | Then to vote | A write and sync | Votes' way | Cut to final | Answer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 83.2 | 265.4 / 1381.8 | 37.5 / 233.8 | 731.8 / 1286.7 | 77.2 / 610.1 | 1369.1 / 3228.2 | 6.8 / 68.9 | 5.3 / 267.2 | 957.1 / 1284.4 | 2.2 / 12.0 |
| 2 | 86.4 | 216.5 / 1059.6 | 61.8 / 162.7 | 11.8 / 60.1 | 36.8 / 147.3 | 8.7 / 66.5 | 6.5 / 34.3 | 7.7 / 39.1 | 50.0 / 158.5 | 3.9 / 1121.1 |
| 3 | 54.0 | 168.8 / 1111.2 | 38.0 / 203.2 | 0.0 / 0.0 | 21.0 / 67.2 | 3.9 / 40.4 | 3.1 / 23.2 | 6.4 / 63.3 | 67.5 / 172.4 | 3.6 / 1183.9 |
| 4 | 93.2 | 188.1 / 287.7 | 23.0 / 146.8 | 4.2 / 42.0 | 12.6 / 43.0 | 1.1 / 5.8 | 1.5 / 6.6 | 2.9 / 26.8 | 50.4 / 140.8 | 1.6 / 4.2 |
| 5 | 87.7 | 195.0 / 607.7 | 28.5 / 141.9 | 6.9 / 35.7 | 18.9 / 53.3 | 2.6 / 18.8 | 3.7 / 22.5 | 4.8 / 32.5 | 66.1 / 169.4 | 1.9 / 646.9 |
| 6 | 115.8 | 209.6 / 305.7 | 36.1 / 143.5 | 8.6 / 40.3 | 34.8 / 99.3 | 3.9 / 104.7 | 3.7 / 21.2 | 5.4 / 33.2 | 40.8 / 89.3 | 3.6 / 15.7 |

In cores. A thread that does none of these waits for a message or a timer:

| Threads | Computing | In the kernel | Waiting for a core | Waiting for the disk |
|---|--:|--:|--:|--:|
| a replica: all | 2.97 | 0.93 | 4.47 | 0.07 |
| a replica: clients | 0.57 | 0.22 | 1.33 | 0.00 |
| a replica: stage | 0.56 | 0.05 | 0.79 | 0.00 |
| a replica: archive | 0.39 | 0.20 | 0.23 | 0.01 |
| a replica: execution | 0.52 | 0.06 | 0.10 | 0.00 |
| a replica: replica | 0.25 | 0.05 | 0.29 | 0.00 |
| a replica: feeds | 0.24 | 0.02 | 0.18 | 0.00 |
| a replica: chores | 0.14 | 0.07 | 0.55 | 0.00 |
| a replica: peers | 0.08 | 0.07 | 0.26 | 0.00 |
| a replica: resolver | 0.10 | 0.03 | 0.10 | 0.00 |
| a replica: log | 0.02 | 0.08 | 0.12 | 0.05 |
| a replica: reads | 0.06 | 0.01 | 0.36 | 0.00 |
| a replica: prefault | 0.00 | 0.05 | 0.03 | 0.00 |
| a replica: admin | 0.02 | 0.02 | 0.04 | 0.00 |
| a replica: snapshots | 0.01 | 0.01 | 0.03 | 0.01 |
| a replica: prober | 0.00 | 0.00 | 0.03 | 0.00 |

The replicas ran on 2.77, 3.25, 4.78, 4.73, 3.31, 4.13, 4.36 cores.
Their execution threads ran + waited for a core: 0.48 + 0.06, 0.45 + 0.07, 0.66 + 0.16, 0.61 + 0.17, 0.57 + 0.04, 0.58 + 0.14, 0.74 + 0.09.
Idle cores of each machine: 2.7, 2.8, 1.0, 1.3, 3.2, 2.1, 1.9.
Stolen cores of each machine: 1.7, 0.8, 0.8, 0.1, 0.2, 0.5, 0.4.

## The build that landed

The questions: without the early catch-up, are 700,000 a second held, and what is carried at a million and at two million? What does a killed gateway cost 10,000 members at 200,000 a second, beside 0.4.0 on the same machines?

These are single runs of `a755c9dc`, with 4 cores for each site's members. Some of these hosts had an older processor than those of the runs above, so the runs cannot be compared closely. Every request was answered, and no answer was wrong.

### The national load

It offered 200,000 a second until 5 s, 700,000 until 29 s, a million until 41 s, and two million until 47 s. **No target was met.**

| Offered | Answered | Median p99 of 100 ms, over the sites | Leader | Not serving |
|--:|--:|--:|---|---|
| 200,000 | all | 158 to 247 | 3 | |
| 700,000, from 8 to 24 s | 665,000 to 716,000 | 322 to 703 | 3 | |
| 700,000, from 24 s | 577,000 | 402 to 5,591 | 3 | 1 and 5 |
| 1,000,000 | 496,000 to 758,000 | seconds | 3 | 1, 3 and 5, for a time |
| 2,000,000 | 381,000 to 539,000 | seconds | 3 | likewise |

The lead stayed in place until the load ended, but members still moved 38,700 times, and the longest wait was 60 s. What began at 24 s, before the load rose, was not traced.

| Site | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Stolen cores: mean | 1.1 | 0.5 | 0.5 | 0.1 | 0.6 | 0.7 | 0.2 |
| Stolen cores: worst second | 2.7 | 1.5 | 1.7 | 0.4 | 1.0 | 1.4 | 0.5 |
| The probe's p99 | 161 | 540 | 138 | 215 | 136 | 191 | 263 |

#### Where the time goes at 700,000, from 18 s

Replica 3 led, and cut 317 blocks. Cells with two figures are the median / p99, in ms.
A step that had not ended 2 s after the watch counts as inf.

From the cut until a replica:

|  | Half of them | All but one | The last | The network's limits |
|---|--:|--:|--:|--:|
| has the block | 32.3 / 49.5 | 41.4 / 60.3 | 51.6 / 73.4 | 27 / 37 / 46 |
| has executed it | 48.4 / 94.6 | 60.4 / 114.8 | 72.2 / 141.4 | 27 / 37 / 46 |
| has voted | 51.1 / 96.0 | 65.4 / 127.3 | 77.4 / 176.7 | 27 / 37 / 46 |
| knows that it is final | 91.4 / 130.8 | 98.9 / 142.3 | 104.5 / 146.1 | 60 / 65 / 77 |

A batch's wait, and what each step adds to the network's limit:

| Replica | Limit | Batch at its gateway | To the cut | Block's way | Execute | Then to vote | A write and sync | Votes' way | Cut to final | Answer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 101.8 | 169.4 / 642.9 | 22.7 / 495.1 | 5.9 / 27.8 | 16.8 / 62.0 | 2.4 / 21.4 | 3.4 / 20.3 | 2.7 / 16.5 | 37.5 / 72.1 | 1.6 / 6.7 |
| 1 | 81.3 | 143.7 / 312.1 | 19.5 / 188.1 | 4.6 / 22.6 | 12.5 / 30.5 | 1.2 / 11.1 | 1.9 / 12.9 | 3.2 / 28.4 | 38.4 / 87.1 | 1.2 / 6.3 |
| 2 | 84.1 | 137.1 / 604.0 | 21.4 / 479.3 | 4.6 / 23.9 | 13.4 / 32.9 | 1.6 / 11.2 | 2.5 / 13.7 | 2.7 / 16.4 | 26.4 / 77.3 | 1.4 / 4.6 |
| 3 | 53.5 | 119.6 / 320.5 | 22.9 / 239.8 | 0.0 / 0.0 | 29.4 / 80.5 | 8.2 / 43.9 | 5.1 / 25.8 | 3.7 / 35.1 | 34.2 / 77.3 | 3.4 / 16.1 |
| 4 | 92.0 | 140.0 / 491.6 | 18.6 / 374.7 | 4.3 / 22.5 | 13.0 / 58.9 | 1.8 / 9.5 | 2.8 / 12.6 | 2.2 / 15.0 | 23.8 / 48.8 | 1.2 / 4.1 |
| 5 | 86.4 | 153.8 / 609.1 | 25.3 / 486.5 | 7.5 / 30.1 | 23.5 / 110.6 | 3.8 / 63.2 | 4.4 / 31.5 | 4.9 / 25.9 | 34.7 / 82.7 | 2.0 / 15.8 |
| 6 | 114.0 | 161.4 / 629.3 | 17.9 / 491.3 | 3.8 / 24.7 | 10.4 / 54.0 | 0.9 / 7.7 | 1.7 / 9.9 | 1.6 / 14.2 | 24.2 / 50.4 | 1.0 / 3.2 |

In cores. A thread that does none of these waits for a message or a timer:

| Threads | Computing | In the kernel | Waiting for a core | Waiting for the disk |
|---|--:|--:|--:|--:|
| a replica: all | 2.59 | 0.91 | 2.60 | 0.13 |
| a replica: archive | 0.37 | 0.27 | 0.18 | 0.00 |
| a replica: clients | 0.45 | 0.14 | 0.89 | 0.00 |
| a replica: execution | 0.53 | 0.05 | 0.08 | 0.00 |
| a replica: stage | 0.47 | 0.04 | 0.49 | 0.00 |
| a replica: replica | 0.28 | 0.06 | 0.20 | 0.00 |
| a replica: feeds | 0.24 | 0.02 | 0.12 | 0.00 |
| a replica: peers | 0.10 | 0.09 | 0.21 | 0.00 |
| a replica: log | 0.02 | 0.11 | 0.10 | 0.09 |
| a replica: snapshots | 0.05 | 0.06 | 0.08 | 0.04 |
| a replica: prefault | 0.00 | 0.04 | 0.02 | 0.00 |
| a replica: reads | 0.04 | 0.01 | 0.13 | 0.00 |
| a replica: admin | 0.02 | 0.02 | 0.03 | 0.00 |
| a replica: chores | 0.01 | 0.01 | 0.07 | 0.00 |

The replicas ran on 3.36, 3.32, 3.32, 4.53, 3.29, 3.81, 2.89 cores.
Their execution threads ran + waited for a core: 0.55 + 0.11, 0.53 + 0.06, 0.54 + 0.07, 0.78 + 0.09, 0.52 + 0.09, 0.62 + 0.11, 0.49 + 0.05.
Idle cores of each machine: 2.4, 3.4, 3.1, 1.5, 3.0, 2.1, 3.7.
Stolen cores of each machine: 1.0, 0.1, 0.3, 0.1, 0.6, 0.7, 0.1.

#### What stands in the way

The long tail among the replicas is gone: the last has voted after 77 / 177 ms, against 380 / 2,023 before. **The leader is now the slowest to execute.** Its applying thread runs or waits for a core 87% of the time, against about 60% elsewhere, and its machine has the fewest idle cores.
So a queue stands in front of the cut, where batches wait 20 ms and up to 500, and that raises the send interval to its most. A member's latency is then three to five times the network's limit. The next steps are to take the members off the leader's machine, and to keep the send interval from following so short a queue.

### A killed gateway among 10,000 members

At 200,000 a second, replica 1 was killed after 10 s, and its 1,430 members moved. The two builds ran one after the other on the same machines.

| | Longest wait, by site | Stolen cores at replicas 0 to 5 |
|---|---|---|
| 0.4.0 | 453, **1,148**, 401, **916**, 441, 460, 428 | 0.8, 0.1, 0.7, 0.2, 0.4, 2.3 |
| `a755c9dc` | 345, 534, 300, 360, 236, 495, 329 | 1.6, 0.1, 2.3, 0.4, 0.4, 0.2 |

The probe's p99 was 107 to 148 beside the first, and 87 to 187 beside the second. So the target of 600 ms is met where each replica has its own cores, in this one run.
