# A monotonic clock that jumps ahead

**Status:** current.

**Summary:** A replica that sees a gap of over a second in its own clock stamps and reports no time until a majority's clocks show the same gap. If they do not, it forgets what it has counted.

## The problem

Each replica takes the highest age of the last block, and the highest date, that any peer reports. That lets one survivor count an outage for all. But one machine whose raw monotonic clock
jumped by two days aged every hold by two days, and moved the date for good ([review](../reviews/review-of-memory-and-time.md#one-monotonic-clock-moves-both-times)).

## The options

| Option | Verdict |
|---|---|
| Prefer one's own count, as the review proposed | Not built. It does nothing if the leader's clock jumps, and a machine that was paused must take its peers' count. |
| Voters withhold their votes from a block whose times are too high | Not built. The block would still be in their logs, and would become final through the next leader's first block. They would have to refuse the append, and a voter that has just started has no upper bound on the elapsed time. A leader that lies still needs such a bound. |
| Never count a gap | Not built. A leader that was only stopped would backdate the payments that waited for it. |
| **Count a gap once a majority's clocks show it** | Chosen. The faulty machine notices by itself, before anything leaves it, and a process that was only stopped loses no time. |

Heartbeats carry the raw clock for this. The ones that waited in a stopped process's buffers usually close the gap at once, so it costs no round trip.

## How long a gap

The table gives the longest stall in `a_cluster_whose_machines_are_all_starved_makes_progress`, over 256 seeds. Its limit is 15 s.

| Gaps are doubted from | Median | Worst |
|---|--:|--:|
| Never | 6.07 s | 13.5 s |
| 0.5 s and the stretch of starved machines | 6.23 s | 15.2 s, on seed 7, which CI runs |
| **1 s and the stretch** | 6.15 s | 13.2 s |

The first guess was 0.5 s with no stretch, and adding the stretch did not help seed 7.

## What remains

The clock of a cluster with one replica is believed. Shorter jumps, and clocks that run fast, are found [by their pace](../bugs/consensus/fast-clock-ends-holds-early.md).
The simulator has no fault that makes a clock jump by over a second; those tests run three whole replicas.
