# Spending the near sites' spare time, and what still binds

**Status:** current.

**Summary:** Near gateways batch more under heavy load, a sweep looks twice, and votes are checked from tables. A step to a million a second then had a p99 of 148 to 149 ms on a calm, warm machine, against 153 to 155. The peak's three targets, the file's, the flood's and four million a second are still missed.

## The problem, and the method

The peak had a p99 of 125 ms on 0.76 cores a follower, where 123 and 0.6 were wanted. A step had 161 to 173 ms, and the best rate was 2.3 million a second.
Only site 6 has the floor of 115 ms. Site 0 has 103, and the others 54 to 93, so six gateways of seven have time that could buy CPU time.

All figures are **single runs** of 3 to 5 s on two 32-core VMs without IFMA, built without link-time optimisation across crates. The step lasts 4 s, and the target's lasts 8.
A run that lost more than 4% of its CPU time to the host is marked †. Equal runs at the peak differed by 0.04 cores and over 1 ms. No answer was wrong or missing.
[`experiments/spare-time`](../../experiments/spare-time) has the switches and the script.

## The roofline

| % of a core | Peak | The [limit](data-path.md) there | 1,000,000/s, farthest gateway | 4,000,000/s offered |
|---|---|---|---|---|
| Members | 32 | 10 | 75 | 51 |
| Peers and protocol | 17 | 21 with the log | 47 | 49 |
| Log, which also executes at the peak | 18 | | 11 | 9 |
| Execution and hashing | | 5 with the history | 80 | 118 |
| History and snapshots | 4 | | 28 | 40 |
| A replica | 75 | 36 | 243 | 269 |
| The benchmark's clients, pacers and proxy | 420 | | 520 | 580 |

The ms above the floor at site 6 are below. The totals and intervals are measured. The rest is estimated from the threads' CPU time and [an earlier trace](../measurements/tail.md).

| | Peak | 1,000,000/s |
|---|---|---|
| Half of the send interval | 0 | 7 to 9 |
| Half of the time between parcels | 2 | 2 |
| The pacer, the client, and the gateway's reading and answering | 1.7 | about 4 |
| Execution, hashing, syncs and signing | 1 | about 5 |
| Three links, and waking a dozen threads in turn | 1.3 | about 2 |
| The median | 6 | 20.5 |
| The other halves of both intervals | 2 | 9 to 11 |
| Scatter | 2 to 3 | about 3 |
| The p99 | 10 to 11 | 33.5 |

## What each change gave by itself

Latencies are site 6's median and p99, in ms.

| Change | Without | With | Verdict |
|---|---|---|---|
| Near gateways stretch the send interval | step: 137.7, 153.4 and 138.5, 154.8; a near replica 2.45 cores, clients 4.1 to 4.3 | 137.8, 153.7 with 4% withheld; 2.2 cores, clients 3.2. A first form, with two other switches: 136.3, 149.0 | Kept. It frees 2.5 cores, and adds 3 to 5 ms to site 1's median. |
| A sweep looks again before its parcel leaves | peak: 121.3, 126.2 and 121.8, 126.7 | 121.0, 126.1 and 121.4, 126.9. Step: 135.5, 148.6 | Kept. It may cost 0.01 to 0.04 cores. |
| Votes are checked from [key tables](key-tables.md) | a follower: 0.81 and 0.85 cores | 0.74 and 0.75 | Kept. Other threads moved too, so only the peers' thread's 0.02 to 0.03 is its own. |
| Flooders have their own threads in the benchmark | the others' p99: 307 | 273 | Kept, since real members share no threads. The gain is within the noise. |
| 160 MiB are kept faulted in | the first step on a fresh VM: 143.8, 266, and 440 at site 1 | on another: 139.9, 267, and 381 | Kept, but **it does not cure that**. In smaller steps on three replicas, a replica grew by 10 to 25 MiB in the first two seconds, and not by 65 to 85. |
| Members stay on the pool of threads down to 0.4 cores | step: 135.5, 148.6 | 135.2, 147.5 | Not kept: no clear gain |
| Near gateways get every second vote, and send parcels half as often | a near follower: 0.82 cores | 0.76 †, and the farthest still 0.82 | Lost. Near sites wait 3 to 6 ms longer, and timed scenarios fail. |
| Blocks every 2 ms | peak: 125 to 126 on 0.75 cores | 123.2 on 1.07 | Lost |
| Blocks every 8 ms | | 134.6 on 0.62, and the leader 0.71 | Lost |
| A member's burst of CPU time is 50 ms, not 5 | a file: 259 and 260 | 250 and 242 | Not kept. It weakens the defence against a hostile member, and still misses. |
| Links' windows start eight times as large | step: no rise at its start | none either | No gain |
| Seven blocks in the executor, and four fixed cores a replica | best second: 2.7 million | 2.9 † | Not kept: no clear gain |
| Seven blocks of 8 ms, on a RAM disk | 2.7 million | 3.3 † | Not kept. The final build reached 3.3 without. |

The allocator also gave back all free memory once, four seconds after each start, because that purge was scheduled before its delay was set. That is fixed, and was not timed by itself.

## What binds each missed target

| Target | Result | What binds |
|---|---|---|
| Peak: 123 ms, 0.6 and 0.7 cores | 125 to 127; 0.74 to 0.84; 0.84 to 0.93 | The time between blocks trades one for the other, and neither end meets a target. Members' messages take 0.3 cores at any interval, two thirds of it in user space, where no function has over 1% of the replica's time. The peers' and the log's threads also wait for a core two thirds as long as they run, on a machine that is mostly idle. |
| Step: 150 ms | met only on a calm, warm machine. With 6 to 18% withheld it was 161 to 213, and on a fresh VM 267 or more. | The farthest gateway's send interval. On a fresh VM we suspect the first touch of the page cache and of the benchmark's memory, and have not proved it. |
| Four million a second | 1.1 to 1.9 million while the load is offered, and 2.7 to 3.3 million while the backlog drains in full batches | CPU time. About 26 cores run, and most threads wait for one as long as they run. |
| A file: 220 ms, others 135 | 259 to 260; 138 to 140 | The links' slow start, with which the simulator takes 223. The member's CPU budget adds 10 to 18 ms. |
| A flood: others 150 ms | 202 to 307 | The machine is full, and the benchmark's own threads wait for a core as long as they run. The simulator, where each replica has its own cores, meets 150. |

The next step for the peak and the ceiling is a members' protocol without HTTP/2, which gave 9% in an earlier trial. That alone would not close either gap.

## Wrong guesses

We expected the links' slow start to set the step's p99, but its first 100 ms are no slower than the rest. We expected the three blocks in the leader's executor to set the ceiling.
And we took the replicas' own page faults for the whole cause of a fresh machine's slow first step.
