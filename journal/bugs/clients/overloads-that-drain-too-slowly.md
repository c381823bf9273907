# Members' moves prolonged an overload

**Status:** fixed.

**Summary:** Three overloads and one scenario failed, for three causes. A gateway took an overload for its own slowness, a replica took its own stall for its peers' silence, and a gateway took its own catch-up for its members' queue.

## How it showed

All 1,600 overloads had passed at `d2957aed`. At `aebb9ef3` the sweep of overloads found these three.

| Seed | What was wrong |
|---|---|
| 262 | 80,071 of 733,998 transfers had no answer when the allowed 13 s were over. 35% more requests were ordered than transfers sent. |
| 686 | 235,906 of 1,668,665 had none after 14.6 s, with 27% more requests. |
| 1034 | The p99 was 174 ms two seconds after the backlog, against 121 before. |

The scenario in which every replica is starved allows 42 failovers. It had 48 to 113 on 7 of 20 seeds. We counted the failovers by what the client knew of the gateway that it left.

| The gateway | Overload 262 | 686 | 1034 | Scenario seed 6 |
|---|--:|--:|--:|--:|
| Said `is_slow` | 689 | 711 | 0 | 0 |
| Missed a keep-alive, and another reported it down | 671 | 15 | 10 | 89 |
| Was silent | 128 | 71 | 0 | 20 |
| Said `not_serving` | 159 | 129 | 0 | 0 |

**Three guesses were wrong.** No replica counted as [hung](../../decisions/one-machine-fails.md) in 262 or 686. The [backoff](../../decisions/send-interval.md) was zero in 1034. And the scenario's fault was not that of the overloads.

## An executor that lags in an overload

A gateway said [that it was slow](../../decisions/leaving-and-finding-gateways.md) once its executor was 160 ms behind, if most peers were prompt. But the leader admits what a majority can execute, so most peers are prompt in an overload too.
The gateways that fell behind were those whose two cores also looked up repeats. Their members left to save 0.2 s, and repeated batches that had queued at the leader for 2 to 5 s. Those repeats put the next gateway behind.

The table gives the seconds by which the backlog ended before its limit, on four of the hardest seeds. A minus sign is a failure. All rows have the two fixes further down.

| Option | 57 | 67 | 262 | 302 | |
|---|--:|--:|--:|--:|---|
| As it was | 0.4 | 0.0 | -2.1 | 0.8 | |
| The lag must exceed 160 ms plus the leader's queue | -1.2 | 3.6 | 1.7 | 0.5 | It mended the listed seeds, but only put the move off until the queue had shrunk. |
| Members move, and leave their batches behind | 3.4 | 3.3 | 2.2 | 2.8 | A gateway that stalls must still lose its batches, so every client would need a second signal. |
| An executor's lag never counts | 3.2 | 3.6 | 1.7 | 2.6 | Members would wait up to half a second at one slow machine of a calm cluster. |
| **It does not count while the leader's queue is over 100 ms, nor for a second after** | 1.3 | 3.6 | 1.7 | 2.6 | Of 1,430 seeds, only 57, 262 and 1555 had under 2.6 s to spare. |

One member's flood makes such a queue too. While it lasts, members leave a slow executor only when that stops serving, at half a second, as in 0.3.0. A gateway that stalls or is stuck is left as before.

## A stall that all replicas share

A replica that woke from a stall of 90 ms had not heard from some peers for as long, so it left them out of its `gateways`. Their members had just missed a keep-alive, for the same stall, and took the report as proof.
A report now counts only the silence since the reporter's own last stall, as Cassandra's failure detector does. A broken connection still counts at once, and elections are unchanged.

With that change the scenario has 0 to 25 failovers on its 20 seeds, and none follows a report.

## A catch-up that looked like a queue

In 1034 the leader was paused, and then took almost 6 s to catch up. The batches that it had read on waking became final as late as that, so it [cut their members' credit](../../../crates/admission/src/drain.rs) for ten seconds.
Those members had long left. When they came back, the largest had to wait for credit. The fault is older than the failure: `is_slow` only put their return off, into the half second that is measured.

Time in which a gateway does not serve now makes no batch late. That change alone mends the seed.

## What is left

- A gateway that is cut off reports its peers as down until it stops serving. That explains most of the 671 failovers of 262. We tried to [have it report nobody](../../../experiments/cut-off-gateway-reports-nobody.patch) while it suspects a majority, beside the table's second option.
  Those failovers fell from 734 to 160, but three gateways later stopped serving, and the seed failed. The longest wait of members at a cut-off gateway was 499 ms, against 512. That was too little evidence to keep it.
- A gateway that falls half a second behind in an overload still stops serving, and its members still repeat their batches elsewhere.

## Tests

`members_do_not_add_repeats_to_an_overload_by_leaving_a_gateway_that_lags` and `latency_returns_to_normal_after_a_leader_was_paused_in_an_overload` hold the seeds.
`a_gateway_whose_executor_lags_says_that_it_is_slow_unless_the_cluster_is_overloaded` and `a_catch_up_makes_no_batch_late` hold two of the rules. The sweeps of overloads and of scenarios again demand that none fails.
The changes redrew one overload onto [an older bug](stale-word-of-a-third-replica.md).
