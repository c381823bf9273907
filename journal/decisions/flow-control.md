# One flow controller

**Status:** partly replaced by [the streaming executor](streaming-executor.md), whose controller has a plain window, and by [the admission layer](admission.md).

**Summary:** Reported capacity times a gain that follows delay; a fair queue; credit.

## The problem, and how we knew

Fourteen mechanisms in three crates shaped the traffic, and several existed to cure another. With nine of their rules switched off, every test still passed,
because the simulator ran neither the client nor the gateway's pacing, and charged nothing for CPU time. A step from 15,000/s to 1,000,000/s had a p99 of 670 ms while
cores were idle. Five mechanisms read the oldest wait in any member's queue, which one flooder controls.

## First, a simulation that can show a storm

The client and the gateway's side of a stream became pure state machines (`client/src/protocol`, `crates/gateway`). The timed simulation runs them with the real replica,
on threads that share a few cores, over links with a bandwidth. Each message, handshake, block and history lookup costs CPU time (`sim/src/cpu.rs`). The costs are round
figures from profiles, good for a factor of two: it finds feedback loops, and its latencies under overload are no forecast.
`kestrel-lab sim --overload` draws an overload and a fault for each seed, and demands that the backlog drains and the latency returns to normal.

We ran it on the old logic before changing anything ([how](../../experiments/throttle-and-brake/README.md)):

| Storm | Setting | On the old logic |
|---|---|---|
| Late keep-alives make clients fail over, and their handshakes make keep-alives late | 900 members, 2 cores, 75 µs a message, 1,000,000/s for 0.7 s | 2,742 failovers, 10,750 handshakes, and 1.44 million requests ordered for 814,000. Without the old cure: 3,599 and 1.97 million |
| Repeats wait for the history, so clients repeat them | lookups of 2.5 s | 329,000 of 597,000 requests never answered |
| A long queue makes gateways send again | | **Not reproduced.** It needs the gateway windows of `05ba69b`, which the first round had already removed |

30 of 200 seeds failed there too. That overstates it: several were a flaw in the first form of the check, which looked too early.
All three storms are scenarios now (`sim/tests/scenarios/overload.rs`). The first is a guard that we have never seen fail.

## Options

| | For | Against |
|---|---|---|
| Keep the fourteen, and add tests | known figures | the storms above are in it |
| One token bucket at the lesser of the leader's and the quorum's reported capacity, as in FoundationDB's Ratekeeper | in a trial, others waited 128 ms beside 1 to 20 flooders, against 139 to 267 | it sees only executors. The trial failed with a slow majority, and ignores queues at disks and links |
| A window that follows delay alone, as in FAST TCP | it sees every queue | it needs several round trips to find the rate, which is what made the step slow |
| **Reported capacity, times a gain that follows delay** | the reports act at once, and the gain catches what they miss | two signals to understand |

The pipeline is first in, first out, so whatever queues inside it delays everybody. The excess has to wait in front of it: in the leader's fair queue up to each member's
credit, and beyond that at the member's own client.

## Mechanisms, before and after

| Before | Constants | After | Constants |
|---|---|---|---|
| throttle: window, haste, stretching allowance; beat; brake | 19 | **flow controller**, with its meter | 14 |
| admission: budget, share, light and heavy bar, retry time | 9 | **credit** | 5 |
| lanes | 0 | **fair queue**, by weight | 2 |
| timeouts stretched by the queue, in three places | 2 | none: the leader acknowledges what it has received, so a queue is not a loss | 0 |
| pace and linger | 7 | **send interval** | 5 |
| the client's window and merging after refusals; adaptive timeout, backoff, hold-back, dial spread | 20 | **one failure detector**; the gateway gives the spread, and merging stays | 21 |

That is five mechanisms for fourteen. The constants fell much less: not at all in the client, and from 30 to 21 in the replica, where the trial had promised 16. The difference is what the trial ignored.

## What failed, and our wrong guesses

- **We blamed the client's failure detector for the storm of failovers.** The cause was at the gateway: one stream's turn had no bound, so a surge made each round of the thread longer than
  the last, until keep-alives were late. Turns now end at a fixed cost. Ending them at a number of messages starved members that send many small ones.
- **Cutting a block as soon as a full one was waiting** seemed the way to see a step at once. With a nearly full window it cut tiny blocks, and carried 70,000/s of 100,000.
  The leader now waits until half of the executor's room is free.
- **Capacity as the mean rate of execution** passed every simulation, and had a p99 of 2.4 s at peak on a busy host. Waiting for a core looked like work, which made blocks smaller, which lowered the mean again.
  Capacity is now the best recent sample, as bandwidth is in BBR.
- **The base latency counted every voter.** With near replicas lagging, every block seemed late and the gain stayed at its floor. It now counts those that keep up.
- **Repeats that waited for the history held their member's credit**, so a client that came back from a failover was locked out by its own copies. They now hold only memory.
- **We stopped gateways from sending again while they were behind.** That broke the relay for a gateway cut off from the leader, and was taken back.
- **The credit fell to one in an outage**, so a member with one timed-out batch of four was refused. The outsider's check found it, and no simulation had.
- A light member still waited for the whole of a flooder's block. Under overload, light members now get a small block of their own in front of it. In the simulation on eight cores the
  others then wait 140, 131 and 131 ms beside 1, 10 and 20 flooders.

## On real cores

The cause that this section suspects was the wrong one, and its setting is no longer needed: see [the streaming executor](streaming-executor.md).

**The step is far slower than before, and this is not fixed yet.** The simulation had said 250 ms. These are short runs of `docs/figures/brief` on one 32-core VM, on `c32e0ba` and `c983fd6`.
In most of them the host withheld a quarter of a core to a core. The old design was not run beside them, so its figures are the first round's. Every answer was right.

| Worst site's p99, ms | Old design | Blocks of 10 ms, the default | 20 ms | 30 ms | Target |
|---|---|---|---|---|---|
| A step from 15,000/s to 1,000,000/s, for 4 or 5 s | 670 | **5,608, 5,851**; 2,502 † | 203; 204 †, 2,626 † | 232, 207 | 250 |
| A file of 200,000: its own longest wait; the others | 640 to 740; 131 to 144 | 369; 158 | 310; 168 † | | 450; 130 |
| The others, beside ten members that offer 2,500,000/s | 170 to 267, beside smaller floods | 237; 232 † | 253 † | 222 | 150 |
| Transfers a second in that flood | | about 700,000 | 1,263,000 † | 1,588,000 | |
| One member floods four cores at 10,000/s: the others; transfers a second | 197; 252,000 | | 402; 287,000 † | | 150 |
| `ordered` and `serial` at 250,000/s | 5,500 and 11,000 | 211 and 442 | | | 206 and 469 |
| The default run for 8 s on `ebfb873`: p99; p99.9 | 122; 125 | 124.3, 123.4, 126.1; 131, 133, 131 | | | no worse |

† With a trial rule, in which the gain follows the least latency of the last trip.

The size of blocks is `tuning.block_work_max_us`. With 10 ms the leader's executor could do 1.1 to 1.6 million a second, and the gain held the rate at 500,000 to 900,000.
Blocks took 75 to 134 ms to become final, against an allowance of about 81. We think that the allowance, which is counted in blocks' execution time, leaves no room for what a real block costs besides:
copying, sending, decoding and fresh pages. The gain then falls quickly and rises by a few percent a trip, and smaller blocks cost more for each transfer.

- **We guessed that the delay was noise**, which a minimum over one trip would filter, as in CoDel. It did not cure the step, nor did 30 ms more of allowance (2,866 ms). Neither was kept.
- **Small blocks bought the light members nothing on real cores**: 237 ms beside a flood with 10 ms, and 222 with 30. In the simulation they buy a great deal, so it lacks some cost.
- We first read a goodput of 32% on four cores as a collapse. That run also had the 60,000/s of 900 members on those cores, which alone takes most of them.

We did not raise the default. The scenarios that hold light members to 150 ms, and to 250 beside a slow majority, were written for 10 ms, and pinning them there would leave the default untested.
Until the cause is fixed, a cluster that must take a million a second should set `tuning.block_work_max_us = 30000`.

Not yet done: the minute-long overloads, ten runs of the step, a run alternating with the old design, and taking out each rule in turn to see a test fail.

## A flood that begins slowly

With blocks every 4 ms, seed 13 of `the_others_do_not_notice_how_many_members_flood` gave a p99 of 151.3 ms, where 150 are allowed. We first suspected spreading, but nothing was spread.
Ten floods reached the leader one site after another, so for 30 ms each full block nearly emptied the queue. Little was passed over, and the quantum stayed whole. A full block is followed at once,
so four blocks of 15 ms were cut 10 ms apart, and queued in the executor, where nobody takes turns.

From the second large block in a row, the next now waits for as long as that one takes to execute. That seed then gave 145 ms, which is also the worst of seeds 0 to 20 with ten flooders. With one flooder on two cores
the worst went from 216 to 234 ms, where 250 are allowed. Halving the quantum after any full block was not built, since one member's flood would then make everybody's blocks dearer.
