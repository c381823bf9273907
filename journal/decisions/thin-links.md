# One machine with a thin link

**Status:** current.

**Summary:** A replica whose peers single it out, while its link carries less than it did, stops serving and leading. Under overload a slow leader stays. A short queue no longer throttles a gateway, and parity goes only on the paths that lose packets.

## The problem, and how we knew

On [separate machines](../measurements/separate-machines.md) at the daily peak, a leader with 100 or 200 Mbit/s cost members 5 to 22 s, a follower with 100 Mbit/s 1.8 s, and three replicas that caught up together 2 s.
Under a general overload the lead moved up to six times in 40 s.

The benchmark could not thin one link, so it gained the faults `thin` and `lossy`. We printed every replica's links, round trips and estimates at each heartbeat. Unless stated, each figure is the longest wait in one run of this,
which has the daily peak's bytes in a sixth of its operations. The build had no link-time optimisation, the data was in memory, and every answer was right.

    kestrel-lab bench --packets --signed --offers --reference-bytes 32 --details-bytes 2000 --rate 20000 --members 210 --accounts 100000 --fault 4:thin-leader:100

## The limit

The first payments are held up about 100 ms after the link has become thin, when the router's queue is full. The peers see that queue in their round trips at the same time, and their word takes another 150 ms through it.
A change of gateway then costs about 200 ms, and an election 200 to 400. So a follower's members need about 450 ms, and a leader's fault about 650.

## The causes

| What the traces showed | Change |
|---|---|
| Within 200 ms, all round trips of the thin replica were 60 to 200 ms longer, and no other pair's was. But the leader waited 2.7 s for the gateways' complaints, and a follower served until it was half a second behind. | [The peers' word](../../crates/replica/src/link_health.rs) |
| In the drain, and beside a catch-up, sound gateways took their links for a tenth of what they were, and [held their members back](../bugs/consensus/short-queue-throttles-a-gateway.md) for 5 s and more. | A short queue shows no new low |
| The thin link's losses put parity on all 42 paths, for minutes. | Losses count for one peer until two have them |
| The handovers under overload were all for being slow, and [none for being unfit](../bugs/consensus/overload-moves-the-lead.md). | Under overload only fitness moves the lead |
| A leader that had stepped down was waited for until its next heartbeat was overdue. | Its word ends the wait. This [split the vote](../bugs/consensus/scenarios-of-links-that-fail.md), and was removed |
| A catch-up pulled from the one voter of a bare majority that had no CPU time to spare. | Peers that lag are not asked |
| After a blackout, one late copy [overflowed a follower's waiting appends](../bugs/consensus/late-copy-leaves-a-follower-behind.md). | It asks once a quarter of that room is used |

## Options for the judgement

| Option | Judgement |
|---|---|
| Shorten the 2 s of [fitness](unfit-leaders.md), and let it look at the leader's downlink | That time outlasts the backlog of an election or a pause. It also does nothing for a follower. Not built. |
| A replica goes by its own round trips | When all machines are busy, all round trips are 30 to 100 ms longer, and every gateway would stop serving at once. Not built. |
| Heartbeats carry each link's queue | It needs a new wire version. Not built. |
| **The peers that a heartbeat calls open leave out one with a standing queue, and a replica reads those lists** | Chosen. Each heartbeat compares one link with the sender's others at one moment, so trouble that all share blames nobody. Peers of 0.4.0 say the same, only later. |

A file fills its gateway's link too, and moving it would only fill the next one. So the link must also deliver less than it has been proven to carry, or the replica must lack certified blocks.
A leader needs that evidence for 300 ms, and most gateways must be late. If its predecessor was unfit too, only the slow judgement applies.

We had hoped to delete cases from fitness. Its tests thin links that have never carried a load, or all links at once, and there only the measured rates can tell. So it keeps them, and has one faster way to the same verdict.

## Results

The runs had 12 cores unless stated, which this load nearly fills. They were not timed alternately, and no change was timed by itself.

| Fault, and the longest wait in ms | Before | A draft | With the warm spares too | Target |
|---|--:|--:|--:|--:|
| The leader has 100 Mbit/s | 6,444 | 938 | 1,277, with `link_mbit` set | 2,000 |
| The leader has 200 Mbit/s, which carries this load | 225 | | 195 and 190 | 2,000 |
| Replica 4 has 100 Mbit/s: its own site; the others | 1,629; 556 | 1,298; 155 | 763; 234 | 600 |
| Replica 1 has: likewise | | | 873; 282 | 600 |
| Three replicas are down for 10 s, and catch up together (24 cores) | 5,594 | 675 | | 600 |
| Follower 1; the leader loses 5% | 334; 423 | | **1,483; 1,897** | 600 |

The last row's build still had the budget for parity, which we suspect and have removed. Its repeat on this machine was void, since the cluster was overloaded before the fault.
[On separate machines](../measurements/one-machine-fails-on-seven.md), with large packets, those faults then cost 675 and 489 ms. That page has the other faults too.

## The question for separate machines

The lab thins only the link between replicas, and seven replicas share its cores. On a machine whose members and feeds share the thin link too, does the lead move within 2 s, do members
leave a follower within 600 ms, and do replicas that catch up together still delay anybody?

We ran a draft on seven machines of 6 cores and seven of 2, at the daily peak. They were too small: executors ran near their capacity, and we ended the first run before its check had finished. **So it has no members' waits and no verdict,** only the replicas' traces.

| Fault | From when the round trips began to grow |
|---|---|
| The leader has 100 Mbit/s | It stepped down after 0.7 s, and had a successor after 1.0 s. The gateways were on time again after about 3.7 s. |
| The leader has 200 Mbit/s | 0.45 s, 0.9 s, and about 3.2 s |
| A follower has 100 Mbit/s | It stopped serving after 0.35 s. |
| A follower, and then the leader, loses 5% | The draft took sound replicas for thin five times. |

In the second run three replicas lost power, and one still had a capped disk by mistake. Every answer was right. Members waited 4.5 s as the three failed, and 1.9 s as they caught up, when replica 4 was out of CPU time and was a source of their pulls.
The draft lacked the choice of sources, the stricter verdict below, and the [warm spares](warm-spares.md).

## What failed, and our wrong guesses

- **We took the slow drain for a lack of capacity.** The leader had no queue. One gateway was holding its members back.
- **We took the handovers under overload for fitness's.** The logs gave another cause.
- **A floor under the estimate was not enough.** A gateway forwards at most 0.3 of its link, so with four voters the floor is still below its load.
- **The first verdict was too eager.** A bare majority of links was enough, and a thin leader counted as slow. Busy machines then took each other for thin, so nearly all links must now agree.
  A follower is excused while most gateways are late, and any replica while peers pull from it: two of four voters had stopped serving for that.
- **A thin gateway served again as soon as its members had left and its queue had cleared.** It still paced itself to the thin link, so those who returned waited ever longer. It now stays aside until that estimate has grown back, which takes up to about 30 s.
  We first blamed the followers' wait for its copies, and shortening that changed nothing.
- **Three slow replicas in a row had given way in time only by the luck of the successors.** The third got 18 s. Ranking narrow links last failed where one had no sample yet, so a leader whose own link is narrow now gets at most 6 s.
- **A probation before serving again,** as long as the replica had been behind, failed two scenarios in which it serves while it is 150 to 250 ms behind. A gateway that falls back now [says that it is slow](sick-gateways.md), so we dropped it.
- **A replica that loses packets does not stop serving.** If its site's network loses them, parity serves its members far better than their own TCP to another site would.
- **A [budget for parity](../../experiments/parity-budget.patch)** was to halve the system calls under loss. At 1% loss on 24 cores the p99 was 151 ms with it and 143 without, and a follower took 1.63 and 1.61 cores. On 12 cores both collapsed, with waits of 3.6 s.

## What stands in the way

- A thin follower's own members still wait 670 to 870 ms. It stops serving about 250 ms after the first are held up, and the rest is their move with a backlog.
- Where executors have little to spare, the backlog of one second takes several to drain.
- Datagrams still cost more CPU time than a busy machine has. On the separate machines, 5% loss at a second replica lengthened every round trip by 20 to 60 ms, and finality stalled about every 3.5 s.
- Three catch-ups on cores that they share with the voters take the voters' time: 3.4 s on 12 cores, with the draft.
- A thin link is found only by the slow judgement if it was never seen to carry more, if three are thin at once, or while peers pull from it.
