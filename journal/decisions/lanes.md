# Lanes: the queue moves to the leader

**Status:** replaced by [the flow controller](flow-control.md), which keeps the queue at the leader.

**Summary:** An overload queues at the leader, in a fair lane for each heavy member. It ended a storm of retries that fed itself.

**The problem.** With [windows at the gateways](backpressure.md), the others' p99 during a flood was 368 ms, against a target of 250.
We meant to tune that, and first ran what we had never run: a surge of four times the capacity on two cores.

    kestrel-lab bench --rate 10000 --cores 2 --surge 2:6:500000 --seconds 12

**It never ended.** Ten minutes after a surge of six seconds, the cluster had ordered 82 million requests for 3 million transfers,
and we stopped it. No answer was wrong, but this was a failure that feeds itself:

1. A batch waited seconds for its turn at its gateway. After 2 s with no answer the client took the gateway for stuck, and sent
   everything again to another.
2. Both copies were ordered and executed. The second then waited for the history to find the first, and was by then no longer
   counted against its member.
3. That queue filled, and its overflow was told "history missing". So the client went elsewhere and sent it a third time.

## Where should the queue stand?

| | For | Against |
|---|---|---|
| At the gateways, each with a window that follows its own waits | Nothing crosses the network before its turn. | News of a queue is 115 ms old. Seven controllers compete, and none can tell a queue from a slow disk, or its own queue from another's. That had taken three special cases, and a gap remained. |
| The same, with credit from the leader | One controller. | The news is as old, and credit is wasted on a gateway that does not use it. Not built. |
| **At the leader** | It sees its own executor's backlog at once, and all members, so fairness is exact. | A new leader must be sent the whole queue. Parcels must say whose they are. |

We built the third beside the first. The first is kept as [a patch](../../experiments/gateway-throttle) to `e533839`.

| Alternately, on a quiet machine ([commands](../measurements/past-runs.md#before-and-after)) | Windows, `05ba69b` | Lanes, `5578263` |
|---|---|---|
| The others' p99 beside a flood of slowed execution, ms | 376, 386, 374 | 172, 171 |
| Its goodput, a second | 49,500, 49,600, 48,900 | 48,900, 48,900 |
| The others' p99 beside a flood on four cores | 356, 252, 326 | 197, 191 |
| Its goodput | 211,000, 278,000, 258,000 | **171,000, 185,000** |
| The others' p99 beside a burst | 132, 133, 130 | 142, 131 |
| The worst tenth of the first second at a million a second | 1,923, 187, 307 | **499, 538, 392** |
| A surge by everybody on two cores (another machine, one run each) | 6 s of it never cleared | a minute of it cleared, at about 100,000 a second |

**We chose the lanes**, for the last row and the others' wait. They lose where CPU is short: a short pipeline means small blocks, and those cost more
for each transfer. We had also expected them to help a burst's bystanders and a cold start, and they do not. The misses that we had measured for
bursts were the other machine's. The last row is not the lanes' alone: it also took the changes to clients below, which the windows never had.

**How the leader decides.** We designed a controller by delay with a learnt base, as before, and then found that none is needed.
Heavy members' parcels go while the leader's executor has under 10 ms of work (more when the beat is slow, or many queue), which keeps it busy by construction whatever the noise.
A window of what has lately become final in a little over a round trip catches slower followers, disks and links. Neither has any state but two
averages. Light members share a lane that is never held, so at peak the throttle touches nothing: the largest bank has 950 requests in
flight, and the bar is 2,048.

We considered ranking parcels by their member's load in flight, which needs no lanes. On paper it makes the largest honest bank wait 380
ms behind a flooder that is starved too, since most of what a bank has in flight is in the pipeline and not in the queue.

## What failed on the way

| Step | The surge on two cores, transfers a second |
|---|---|
| Lanes; repeats count until they are answered; a client stays with a gateway that is answering others | 8,000 to 32,000 |
| Members that wait long are asked to send seldom, and what piles up at a client leaves in large batches | 63,000 to 84,000 |
| Larger blocks while the queue is long | 76,000 to 93,000 |

(While the surge lasted. One run each, on a shared machine.)

- **We had guessed that the storm was the whole problem.** With it gone, the CPU went on 900 members' tiny messages: three transfers a batch,
  each in a parcel of its own, and 18,000 keep-alives a second. A member that waits two seconds loses nothing by sending four times a second.
- **An executor that is gated by whole blocks idles.** Slowed execution reached 43,000 of 50,000 a second until the leader allowed for how
  much of the block in hand should be done by now. Then 47,000.
- **Shrinking the gateway's budget with the queue refused the wrong members.** The flooder's old requests then filled the whole budget, and
  its neighbours were left the minimum. What shrinks now is the most that one member may hold.
- **Slowing the beat for any queue cost a burst's bystanders 20 to 40 ms.** It now takes a queue that lasts.
- **An allowance of 20 ms was too much.** With 10, the others' p99 beside a flood on four cores fell from 365 to 234 ms, and beside a burst
  from 237 to 159, for a tenth less goodput on the four cores (one run each, on a shared machine).
- **A slower beat hid a straggler.** A replica stopped serving at 256 blocks behind, which had become 5 s. The bound is now in time as well. But at half a second, replicas on two cores went in and out of service, and a minute's surge saw 20,159 failovers. So a
  long queue stretches it, to 1.5 s at most.

## The storm's second form

We thought that we were done, and ran the surge once more on a machine that had fallen quiet. There the load generator was quick enough
to send the first second's transfers nearly one by one. Every gateway's thread then took longer than a client's patience of 170 ms to go round,
so clients left for the next, shook hands with all, and sent everything again: 600 failovers a second, for as long as we watched.

| The surge's tenth second or so | Batches refused a second | Connections (1,800 at rest) | Settled a second |
|---|---|---|---|
| As it was | 68,000 to 125,000 | 3,300 to 6,500 | 48,000 to 81,000 |
| Refused batches are merged; nothing is sent to a gateway that has missed a keep-alive | 53,000 to 83,000 | 6,900 to 7,400 | 56,000 to 62,000 |
| Those that fail over are merged too | 17,000 | 5,800 | 80,000 |
| After a false alarm, a client waits 1 s for any replica | 4,000 to 21,000 | 4,600 to 6,200 | 53,000 to 71,000 |
| After a second false alarm, 4 s | **125 to 241** | **1,800 to 1,950** | **86,000 to 90,000** |

(One to four runs each.) We first blamed the refusals, and the first three steps only made the storm cheaper. What ended it was the old cure,
backing off. **The price:** for 3 s after a replica was silent and spoke again, a client needs 1 s to leave one that is really paused or cut
off; after two such alarms, 4 s for the next 12. A killed one is still left at once.

## How large may blocks grow?

A parallel executor needs large blocks, and 10 ms of allowance starves it. A step from nothing to a million a second, for 4 s, and a flood
beside others that use four fifths of slowed execution:

| The allowance stretches with | The step's p99, ms | The others' p99 beside the flood |
|---|---|---|
| a 64th of the longest wait in any lane | 2,405, 1,788 | 449 (with a slower beat) |
| a quarter of it | 594, 903 | not run: one flooder would set it to 100 ms |
| a fraction that grows with the rate | 1,415, 880, 1,056 | not run |
| the number of members that have waited 40 ms longer than it | 1,494, 4,114, 778 | 1,319 |
| **the number that have waited 250 ms longer** | 856, 690, 833 | **188** |

The longest wait is one flooder's own affair, and says nothing of the others. A count says whether anybody is left for whom a short pipeline is
worth keeping. With a low bar it fed itself, since a larger allowance made more members wait that long.

## Limits

- **We dropped one special case too many.** The old throttle knew that the `ordered` and `serial` pipelines are slow by design, and the new one does not. Only the last
  measurements showed it: at 250,000 a second their p99 went from 206 and 469 ms to 5.5 and 11 s. The likely cure is to add their delay to the trip. It is not made yet.
- With a fast leader and a slow majority, a flood's first second can cost the others up to 0.3 s in virtual time, since the leader learns of
  that queue a round trip late. After it they wait under 250 ms.
- Shares are equal, not in proportion to a bank's usual traffic. When all 900 overload, the largest bank gets what the smallest can use, and
  what it had in flight at the start can wait for as long as the overload lasts.
- A member's batch in the shared lane can overtake an earlier one in its own. Order between batches was never promised.
