# Leaving a starved gateway, and finding the best with few handshakes

**Status:** partly replaced by [sick gateways](sick-gateways.md) and [warm spares](warm-spares.md). 10,000 members do not connect within 3 s.

**Summary:** A starved gateway says so and its peers report it, unless they lag too. An idle client dials one replica and rules most others out by their round trips. A crowd that loses a replica makes only the handshakes that are due.

The figures of all but one section are single runs on 16 or 32 cores of a VM with AVX-512 IFMA, beside builds at idle priority, unless they are said to be simulated.

## A starved gateway

With one replica running for 10 ms in every 100, its members had a p99 of 660 to 908 ms for as long as that lasted. It was never silent for long enough, and stopped serving only while it was half a second behind.

| Option | Result |
|---|---|
| Say `not_serving` | Not built. Every client obeys it, but a member that can reach only that replica would get nothing, and nor would a read of that replica. |
| Add to its `Gateway.latency_us` | Not built. Clients would leave their batches there, and another replica's older word would send them back. |
| **It says `is_slow` after three stalls in a row** | Members leave, and stay away. But the longest wait was 746 and 799 ms, against 294 in the simulation: a real gateway needs several of its short turns to tell everybody. |
| **Its peers also leave it out of `gateways` after two late heartbeats** | 658 ms. Clients of 0.3.0 understand this part. |

Both count only while the others are prompt. A peer's word on a stall that all have shared comes one stall late, so the third stall counts only if most peers' lag is under 6 ms, and later ones under 12.
With 12 throughout, three gateways of a simulated cluster that stalled as a whole said that they were slow.

A gateway whose executor is 160 ms behind says so too. Prompt peers turned out to be no proof that the cluster is well, so that [no longer counts in an overload](../bugs/clients/overloads-that-drain-too-slowly.md).

## A crowd that loses a replica

7,500 members offered 30,000 signed operations a second on 16 cores, and a follower was killed. 1,072 failovers were due.

| | Failovers | Longest wait | Dials in the next 8 s |
|---|--:|--:|--:|
| With the first form of the bounds below | 1,132; 1,276 | 1,065; 1,496 ms | over 20,000 |
| With all three changes that follow | 1,072 | 765 | about 2,500 |

- **The new bounds had a bug.** The survivors no longer told their round trips to the dead replica, so its bound fell to zero at the four sites that had never measured it. They dialled it, and gave up their spares for it.
- **The spare is late while it takes a crowd in.** Its last word on keep-alives was from before it had one, so a fifth of the dead gateway's members thought it silent too, and dialled all five others. That made it later still.
  We saw this only beside the first bug. But the rule is older than the bounds, and may be why a killed gateway's members once waited 4.4 s. The spare now inherits the lost gateway's pause between keep-alives, and one of a crowd dials the others only once it has none.
- A crowd dials a replica that is reported down every 10 to 20 s, and not every 1 to 2.

A gateway that is cut off from its peers showed the same bug, since it lists fewer and fewer of them. The simulated longest wait rose from 512 ms to 639. So a replica's round trips now outlast its lists,
a spare is given up only once a better one is ready, and no replica that is reported down is dialled in its place. Together those brought it back to 517.

What is left is the spare's work for a thousand feeds and repeats that come at one moment.

## At full size

These are three alternated runs on a quiet EPYC of 32 cores without IFMA, built without link-time optimisation. `29e62d32` has `is_slow` and the first form of the bounds, and `93e6762f` has all of this page. No answer was wrong or missing.

| | `29e62d32` | `93e6762f` | Target |
|---|---|---|--:|
| The daily peak with `--fault 4:slow:2`: worst site's p99, ms | 386, 300, 557 | 288, 321, 310 | 250 |
| Its longest wait | 823, 694, 1,134 | 565, 652, 645 | 600 |
| Its steal, % | 2, 1, 23 | 2, 12, 5 | |
| 10,000 members at 200,000 a second for 10 s, with `--fault 6:kill:1`: longest wait, ms | 1,049, 2,231, 1,124 | 2,082, 2,428, 1,635 | 600 |
| Its failovers, of 1,429 that are due | 1,457, 2,001, 1,556 | 1,435, 1,610, 1,436 | |
| Its generator's cores | 6.8, 6.6, 6.3 | 6.2, 5.5, 5.6 | |
| Its steal, % | 2, 2, 4 | 1, 14, 13 | |
| Until its members had connected and measured, s | 8.1, 8.2, 8.4 | 8.2, 8.7, 8.3 | 3 |

**Every target is missed, and the killed gateway's longest wait is no better, and perhaps worse.** The gateways backed off by 90 to 370 ms in those runs, so the machine was at its limit with six replicas.
We did not trace whether the longest waits were at the spare or in the leader's queue.

## Connecting

Each client shook hands with all seven replicas, and the benchmark left room for that in waves of about 500 members. In such waves 10,000 took 36 s, even with fewer dials.

| Option | Result |
|---|---|
| Always dial one at first | Not built. A command that pays once would wait up to four far round trips longer. |
| Race the TCP connections, and shake hands on the first | Not built. A proxy hides the distance, and gRPC's libraries cannot do it. |
| Let the clients of one process share their measurements | Not built. It would help the benchmark, and no real crowd. |
| **Dial one at first only while nothing waits, and bound the others by the triangle inequality** | 3.2 dials a member. With larger waves in the benchmark, 10,000 had connected and measured their replicas in 12 s. |

A connection takes about 3 ms of CPU time: 0.8 for the replica's handshake, 0.65 for the client's, 1.1 for the streams and pings at both ends, and 0.4 in the proxy. So 32,000 take 32 cores 3 s by themselves, and a client's five pings take 2.5 s more, during which it can already pay.
Two connections a member would still take 2 s. A client that has work when it starts dials all seven, as does the Python client.
