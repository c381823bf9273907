# Backpressure: where the queue should stand

**Status:** partly replaced by [lanes at the leader](lanes.md), and then by [the flow controller](flow-control.md). The bounds on the workers' queues remain.

**Summary:** The leader brakes for a straggler, and every worker's queue is bounded. Windows at the gateways came first, and lost.

*The windows at the gateways, which the first two parts describe, have since given way to [lanes at the leader](lanes.md).*

**The problem.** Bounding every queue in bytes keeps memory flat, but not waits. The leader's window must hold 120,000
transfers to reach a million a second; if execution slows to 50,000 a second, that same window is 2.4 s of queue in front
of every member. The target is that members who do not flood keep a p99 under 250 ms. So the excess has to wait at the
gateway, member by member, and the gateway has to find out how much the cluster can take.

**Options for the signal.**

- *The replicas' execution lag.* Direct, but blind to a queue anywhere else: links, the leader's thread, a starved CPU.
- *Wait above the least wait seen.* Sees every queue, but the least wait jumps from 115 to 227 ms when three replicas die,
  and a base that is re-learnt under overload creeps upwards.
- *Wait above the computed floor.* Placement already knows the floor for the present leader and voters. **Chosen.** A
  delay that stays with next to nothing in flight (slow disks everywhere) is learnt as a base on top.

**Fairness.** A window for each gateway punishes the wrong member: a gateway without the flooder sees the same delay and
squeezes its own members. Pulses therefore carry each gateway's heaviest member, and a member with under half as much in
flight as the cluster's heaviest is never held back. When everybody is heavy, that threshold falls round by round.

**The controller took three tries.** One member offers 200,000 a second to a cluster that can execute 50,000; the figure is
the others' worst wait from 5 s on, in virtual time (`under_overload_the_refusals_fall_on_the_member_that_floods`).

| | Others' worst wait |
|---|---|
| Scale the window by aim / least wait of the round | 528 ms |
| Scale what was in flight when the parcel left (Little's law) | 375 ms |
| The same on the median wait, and open the window fast only with no queue in sight | **172 ms** |

We had guessed that the least wait of a round would be the robust one, as in CoDel. It is not, with a window: when the
window opens, parcels leave in a clump, and the first of a clump always finds the queue empty.

**The opening window is a trade-off.** With 49,152 requests, a flood put 930 ms of queue into the slow cluster before the
first news came back. With 16,384 nobody else waits over 377 ms in all, and a burst of 200,000 from the worst site still settles in
744 ms of virtual time, because the window doubles each round trip while nothing queues.

**The first real benchmark showed the throttle choking a healthy cluster.** The `serial` pipeline waits 260 ms by design,
which the throttle took for a queue. It was meant to learn such a delay once a gateway had next to nothing in flight, but
with members of all sizes the light ones kept the load above that mark while the heavy ones starved: 43,000 a second and
a p99 of 12 s. Slow disks would have done the same to the real pipeline. Our scenario had one member only. The test is now
whether holding back *helps*: four rounds with a quarter less in flight and no shorter a wait make that wait the base.

That rule then passed its scenario by luck. A 2 ms change to the floor exposed a gateway whose light members alone kept its
load within a quarter of the peak, so that it held its heaviest member back for ever. A wait that stays within 5% while the
throttle keeps asking for less now counts too, unless blocks are seen to queue before execution. Opening the window on each
quick parcel, and not once a round, brought the burst down to 583 ms. **Known limit:** a constant delay of 50 to 58 ms falls
between the rules, and can hold back the heaviest member of a gateway.

## Long overloads

The first scenarios ran for ten seconds, with a flooder and next to nobody else. Runs of 20 to 40 s with 900 members by Zipf's
law found two faults. The cluster executes 50,000 a second; the figures are in virtual time, over the last 5 s.

| | Others send 40,000/s, one floods: others' p99 | All send 200,000/s: wait inside the pipeline |
|---|---|---|
| As it was | 2,300 ms and rising | |
| No rebase while the executor lags, and the base decays meanwhile | 384 | 824 ms |
| Light is under 3/4 of the heaviest, not 1/2 | 219 | 1,635 |
| After 20 rounds at over twice the aim, the bar for light falls | 652 | **125** |

*The base was a ratchet.* A gateway that held back in vain, because the queue was another gateway's, learnt that queue as
its base and reopened. That lengthened the queue for the rest, who did the same. A base falls only with the wait, and the
throttle itself keeps the wait above it.

*Hundreds of light members are heavy.* The heaviest member always has a whole batch in flight, so a bar that is relative to
it never fell far enough.

The last row is a trade. With the others at 20,000 or 30,000 a second their p99 is 185 and 214 ms. At 40,000, four fifths of
all there is, the flooder's fair share is under twice the largest bank's rate, and the opening of the flood can leave the
largest banks queueing at their gateways beside it. Lowering the bar sooner (10 rounds at 50 ms over the aim) spread that to
the case of 30,000, with 474 ms.

## Waiting for a replica that is behind

In a saturated cluster, a replica as fast as the rest keeps its gap for ever: 3 s behind, it was 3.6 s behind after 26 s.

- *Let gateways count the straggler's lag as queue.* A lag of seconds closes every window, however slow the straggler is.
- *Let the leader order only as much as the straggler has gained.* Its progress comes in runs of MiB, and not at all while
  it fetches a snapshot, so everybody would stall with it.
- *Let the leader cut at a fixed pace.* **Chosen**, and the only one built. It measures the straggler for 3 s, cuts at three
  quarters of that pace, and leaves fairness to the throttles, which see an ordinary queue.

| The straggler's execution takes | Goodput, of 50,000/s | |
|---|---|---|
| as long as the others' | 43,000 over 22 s, then 50,000 | abreast 15 s after the brake went on |
| 30% longer | 45,600 over two minutes | helped once, then left for nine times as long |
| twice as long | 50,000 | never helped |

We first braked only for a replica whose standing was "catching up". That was a wrong guess: the log is pulled long before
it is executed, so the straggler was back in Raft, and seconds behind, with the brake off. It now goes by the gap alone.

**The brake then did harm on separate machines.** Far above peak, a VM whose host stole its CPU for some seconds ran a little below
the cluster's pace, which was just what the brake looked for. Six sound machines were held to three quarters of that, and under
an open loop everybody waited for seconds. The promise has two subjects, and we had merged them: a replica that is *catching up*
must gain ground, and one that is *slow* must not stop the rest. The options:

- *Brake only in a saturated cluster.* Bad spells and saturation come together, far above peak.
- *Judge everybody for longer.* A replica that has come back would wait that long too.
- *Tell them apart by how the gap arose.* **Chosen.** One that was out of touch for 2 s is helped once, as before. One that fell
  behind while in touch is helped only when it has kept 95% of the pace for 30 s: by then the bad spell is over, and what it gains it keeps.

In virtual time, with one replica at four fifths of the offered 50,000 a second for 12 s, nobody else now waits over 120 ms, and it
catches up by itself afterwards. One that slipped by 4 s in a saturated cluster is helped about 30 s after its spell, and is abreast 14 s later.
The price: a replica that stays under 95% of the pace stays behind until the load falls.

## Queues behind a stalled worker

A backlog stops blocks, but three things went round it. Ticks and peers' requests queued without end for a stalled archive or
snapshot worker. All of them may be lost, so each mailbox now takes 64 MiB or 1,024 of them between two turns of its worker and drops the
rest. Having workers acknowledge them to the replica would have brought the bound into the simulator, at the price of a new event, and
of a cap on a fetch's speed. The third was worse: every 15 s execution sent the snapshot worker another checkpoint, and each keeps the
old value of every row that changes while it lives. None is now sent while another is alive.

## Three slow or dead replicas

Replicas 0, 1 and 6 for a minute at peak, one run each on a shared machine. A slow one runs for 10 ms in every 100.

| | The other four: MiB at most | The three | Worst site's p99 once steady, ms (floor 161) | Leaders |
|---|---|---|---|---|
| Dead | 477 to 496 | | 173 | 3 |
| Slow, before the bounds above and the [fetch's own clock](snapshots.md) | 491 to 540 | 927 to 1,537 | 199 | 3, 2, 4, 3 |
| Slow | 496 to 514 | 1,162 to 1,292 | 175 | 3 |
| Slow, after the lanes and the work on speed | 507 to 518 | 848 to 1,361 | 174 | 3 |

The brake never went on. A slow replica holds two ledgers while it fetches a snapshot. Its own members waited up to 1.6 s in the first two
seconds, until it said that it was not serving. It says so at about half a second behind.
