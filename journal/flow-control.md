# One flow controller

## The problem, and how we knew

Fourteen mechanisms in three crates shaped the traffic, and several existed to cure another. With nine of their rules switched off, every test still passed,
because the simulator ran neither the client nor the gateway's pacing, and charged nothing for CPU time. A step from 15,000/s to 1,000,000/s had a p99 of 670 ms while
cores were idle. Five mechanisms read the oldest wait in any member's queue, which one flooder controls.

## First, a simulation that can show a storm

The client and the gateway's side of a stream became pure state machines (`client/src/protocol`, `crates/gateway`). The timed simulation runs them with the real replica,
on threads that share a few cores, over links with a bandwidth. Each message, handshake, block and history lookup costs CPU time (`sim/src/cpu.rs`). The costs are round
figures from profiles, good for a factor of two: it finds feedback loops, and its latencies under overload are no forecast.
`kestrel-lab sim --overload` draws an overload and a fault for each seed, and demands that the backlog drains and the latency returns to normal.

We ran it on the old logic before changing anything ([how](../experiments/throttle-and-brake/README.md)):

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



