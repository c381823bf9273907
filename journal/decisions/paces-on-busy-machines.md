# What binds spreading and failover on real processes

**Status:** current.

**Summary:** At a million a second the executor and waits for a core bind, and not the links. Paces now make up for late timers, which has gained only in simulation. Five latency targets are still missed.

## The problem

A million transfers a second with references had a p99 of 193 to 297 ms on links of 1 Gbit/s. The target is 150, the floor is 115, and the simulation with measured costs gives 133.

We suspected the links: a false estimate of their capacity, closed windows, a gateway's limit, or late copies. So a trial build recorded all those at each heartbeat.
These are **single runs** of 3 s, after 2 to 4 s of the same load, on one 32-core VM without link-time optimisation. They are from before the change to the paces. No answer was wrong or missing.

| `--rate 1000000`, and | Worst site's p50, p99 in ms | Target | Simulated p99 |
|---|---|---|---|
| Nothing else | 141, 159 | | 130 |
| `--reference-bytes 32 --link-mbit 1000` | 146, 168 | 150 | 133 |
| Those, on a tmpfs | 142, 178 | | |
| Those, and `--busy-site 0:70` | 163, 235 | 200 | 128 |
| Those, with replicas 1, 2 and 3 killed | 219, 245 | 240 | 230 |
| Those, with 1, 3 and 4 killed | 224, 264 | 240 | 240 |

Four more runs with references gave 201 (with no limit on links), 284, 1,540 and 2,690 ms. The host withheld 10 to 22 s of CPU time from their pairs of runs, and under 2 s from the pair in rows two and three.
The worst was also the VM's first. The run with 1,540 had every pace and limit on links switched off.

## What binds

**With the usual load, the links add about 5 ms.** That is mostly the time to send six copies of a message. In no run did a live peer's window close, an estimate of capacity fall, or a gateway hold a batch back.
The busiest link carried 52 MB/s of copies. But the leader's admission rate, which its executor set, was only 1.4 to 1.6 million a second in a good run, and fell to 0.9 in the two worst.
Members' threads, the benchmark's clients and its proxy each waited for a core for 60 to 100% of a core's time. So this target needs a cheaper data path or separate machines.

**With three down, the network takes up to 206 ms.** Most members then choose the leader as their gateway. With 1, 3 and 4 down its link cannot take three copies of all that, so some make a detour, for which every block waits.
In the simulation the p99 rises from 205 to 240 ms as that begins. Members would have to choose gateways by their links' load too. We did not build that, because it can swing.

## The changes

**Paces make up for 8 ms.** With 70% from one site, only that site was slow, and the leader had a queue. A gateway's pace and the leader's both began anew at each message, so every late timer lowered their rates.
The simulation's timers had been exact. We then held up each protocol thread at random, for up to 4 or 6 ms at a time and half of all time.

| Simulated p99 in ms, over each 200 ms | Before | The gateway's pace alone | Both |
|---|---|---|---|
| 70% from site 0, up to 6 ms | 303 to 533, and growing | 260 to 482, and growing | 197 to 295 |
| The same, up to 4 ms | 169 to 293 | | 157 to 239 |
| 1, 3 and 4 down, up to 4 ms | 288 to 677 | | 233 to 330 |
| The usual load, up to 4 ms | 160 to 214 | | 159 to 214 |
| `late_timers_do_not_slow_the_pace_…`, on four seeds | 443 to 533 | | 146 |

The cost is that a link which has been idle may be given 8 ms more at once.

**Real processes have shown no gain.** Single runs afterwards gave a p99 of 265 ms with 70% from site 0, and 313 with 1, 3 and 4 down. The usual load gave 595, while the host withheld 11% of the CPU time.
All are worse than above. They had another VM and other changes too, so they neither blame this change nor clear it.

**[Copies for a follower that is only suspected](../../experiments/copies-for-suspects.patch) lost.** After a simulated pause of 80 ms a follower asks the leader for 260 to 450 kB, and with them it asked for nothing.
With random pauses of up to 45 ms, the worst p99 fell from 271 to 255 ms. But a follower that was really cut off was then taken to hold far more copies that it lacked, and the scenario of catching up at a million failed on 6 of 8 seeds.
Real runs at a million suspected a live peer only once. The patch applies to `27c1afb7`.

## Failover at the peak

We changed nothing here. The real figures are again single runs, with the fault 2 s after the load began.

| ms | Target | The network alone | Simulated, with syncs of 1 ms | Real; in earlier runs |
|---|---|---|---|---|
| Stall when the leader is killed | 230 | 202 | 210 to 213 | 246; 243 |
| When it is silent | 280 | 232 to 262, with the timeout | 247 to 263 | 341; 280 to 295 |
| p99 at 1% loss | 128 | 115 | 119 | 126; 127 to 139 |

- The kernel frees a killed process's memory before it closes its sockets. That took 7 to 9 ms for a replica of 400 MiB. About 25 ms of that stall are **not explained**.
- A silent leader is given twice the worst recent lateness of its heartbeats, which is remembered for a minute. A hiccup at the start may thus explain the 341, but we did not trace it.
  A shorter timeout would gain 15 ms at most, and unseat leaders for the delays of up to 45 ms that we saw at a million a second.
- Site 1 as the successor would gain 15 ms, and pledges 47. [Both cost more elsewhere](succession.md).
