# Blocks of 2 ms under a heavy load

**Status:** current.

**Summary:** Above 150,000 transfers a second, a replica with four cores no longer relaxes the block interval to 4 ms. That takes the daily peak's p99 from 133 to 130 ms, for 0.4 cores. Lighter loads are unchanged.

## The problem

The daily peak had a p99 of 133 to 135 ms, against a floor of 115 and a target of 130. [Most of the rest](../measurements/where-the-time-goes.md) grows with the time between blocks.
A batch waits up to one interval for its gateway's beat. A block of 4 ms then has 110 kB, which take nearly 1 ms on each link of 1 Gbit/s, over 2 ms to execute, and 1.5 ms to sync.
The interval had been [relaxed to 4 ms](data-path.md) because bare transfers had a margin. Signed payments with details have none.

## The options

These are runs of 8 s at the daily peak, on an EPYC with 32 cores and no AVX-512 IFMA. Each variant ran three times, in turn. No answer was wrong or missing.
**That host withheld up to 31% of the CPU time, and differently in each run,** so only the runs with little steal say anything. Steal is in brackets.

| Variant | Worst site's p99, ms | A follower's cores in the quietest |
|---|---|--:|
| 4 ms, as it was | 149 (9%), 168 (27%), **133.8** (2%) | 1.95 |
| 2 ms | **130.9** (2%), 183 (27%), **128.6** (0%) | 2.33 |
| 2 ms, and the leader waits a block's execution time and not twice that | 157 (21%), 199 (31%), 136.0 (2%) | 2.52 |
| That, and a block of 32 KiB is synced while it executes | 143 (7%), 153 (6%), 194 (22%) | 2.38 |
| The same at 3 ms | 148 (3%), 135.1 (2%), 132.7 (2%) | 2.27 |
| 4 ms, and a block of 32 KiB is synced while it executes | 131.1 (0%), 177 (16%), 179 (24%) | 1.98 |
| That, and the block's threads at a nice value of -10 | 134.9 (6%), 133.3 (2%), 186 (25%) | 2.05 |
| 4 ms, and a block is synced at once if headers have lately taken over 2 ms | 151 (11%), 135.8 (3%), 144 (11%) | 2.12 |
| 4 ms, and a block waits up to 6 ms for its header, so that one sync does for both | 139 (5%), 164 (18%), 149 (9%) | 2.06 |

Only the plain 2 ms showed a gain beyond the noise. Priorities showed none, and raising them needs a privilege.
[Syncing while executing](../../experiments/sync-while-executing.patch) gains 2 ms in the timed simulation, for blocks that take 5 ms both to execute and to write. It may gain 1 or 2 ms at an interval of 4 ms, but a block of 2 ms should seldom take that long. It also moves the simulator's fault seeds, so it was dropped.

| When is the interval 2 ms? | |
|---|---|
| Always | Every ledger would pay for twice the headers, certificates and syncs. Bare transfers [took 1.07 cores in place of 0.75](spare-time.md), for 2 ms that they do not need. |
| While cores are idle | Replicas would disagree, and the choice would feed back on its own signal. Not built. |
| **While the load is over 150,000 transfers a second** | Every replica already measures the load, and the interval hardly changes it. Flow control counts signatures and details too, so the daily peak is 255,000. The leader still stretches the interval to 4 ms once its executor is half busy. |

## What it gains and costs

One build ran with the rule off and on, in turn, on another such machine. Runs lasted 7 or 8 s, and no answer was wrong or missing.

| Case | Figure | 4 ms | With the rule | Target |
|---|---|---|---|--:|
| The daily peak | p99, ms | 147.1 (3%), 133.0, 132.9 | 132.9 (4%), 129.8, 129.8 | 130 |
| | a payment's p99 | 290, 275, 276 | 274, 271, 271 | 270 |
| | a follower's cores | 2.28, 2.06, 2.03 | 2.47, 2.45, 2.47 | 1.6 |
| The same without details, once | p99; a payment's; cores | 129.7; 270; 1.50 | 126.5; 264; 1.86 | 128; 260; 1.3 |
| 300,000 from 10,000 members | p99 | 730 (6%), 422 | 691 (6%), 418 | 150 |
| | cores | 2.54, 2.60 | 2.48, 2.59 | |
| A step to a million, once | p99; cores | 148.3; 1.33 | 145.2; 1.50 | 135 |

The daily peak meets its latency with no margin, and only on a calm host. **The targets for cores were missed before, and are now missed by more.** Latency is the main job's number, so we took that.
An operator who prefers the cores sets `tuning.block_interval_us = 4000`. The national load and two million a second were not timed with the rule.

Nothing that is counted in blocks meets a new rate, since the interval is already 2 ms whenever one replica does not serve. The fault seeds draw both intervals.
**The timed scenarios and the overload seeds do not have this rule,** but for one test of it, since only the server sets the limit. They model a machine of under four cores in that respect.

## The roofline

With no interval and no work the p99 would be the floor of 115 ms. By halving, the last 2 ms of interval are worth about 1.5 ms more, for about 0.8 cores. The other 13 ms are the members' send interval, each block's fixed work, and a dozen threads that wake in turn. We did not trace them again.

## Wrong guesses

We expected the leader's rule of twice the execution time to cancel the shorter interval. It did not, and without it the p99 was no better.

## What it costs beside a starved gateway

This was measured after the choice, and counts against it. One replica is starved of CPU time at the daily peak (`--seconds 24 --fault 4:slow:2`). The three variants ran in turn on a quiet machine without IFMA, with 16 code generation units and at most 2.2% steal.
No answer was wrong or missing. The targets are a p99 of 250 ms and a longest wait of 600.

| Build | p99, ms | Longest wait, ms |
|---|---|---|
| `aebb9ef3`, before this rule and the fixes to members' moves | 507, 356, 241 | 977, 573, 569 |
| `054c98f2` | 391, 333, 419 | 709, 724, 587 |
| That, with `tuning.block_interval_us = 4000` | 179, 209, 214 | 561, 545, 516 |

Only the longer interval met both targets, and it did so each time. It always ran last, so an effect of the order is not ruled out. Our guess is that twice as many blocks cost the starved replica what little time it has.
The next thing to try is to keep the longer interval while any peer keeps stalling. The default was not changed, since no time was left to test that.
