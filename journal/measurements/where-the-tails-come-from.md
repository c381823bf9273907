# Where the tails of two million a second and of the daily peak come from

**Status:** current.

**Summary:** Two million a second are over 90% of what the leader admits on one machine, so a few percent of CPU time decide between 250 ms and seconds, under 0.3.0 too. The daily peak waits for cores, and not for links or intervals.

Seven replicas and their load shared 32 cores without AVX-512 IFMA, in two VMs. Both sides were built with 16 code generation units. This build was `e11b029a` in the first VM and `631af621` in the second.
Runs lasted 5 to 7 s. Each figure is the worst site's p99 in ms, of one run. Steal was at most 2% unless it is given, and no answer was wrong or missing.
Threads' running and waiting times are from `/proc/PID/task/*/schedstat`, over 3 s.

## Two million transfers a second

| Generator | Replicas | p99 | The generator's cores |
|---|---|---|--:|
| 0.3.0 | 0.3.0 | 249, 975; 4,690 with 11% steal | 3.8 |
| 0.3.0 | This build | 611 | 3.7 |
| Lean | 0.3.0 | 434 | 4.8 |
| Lean | This build | 870, 1,491, 1,868; 4,391 with 5% steal; 3,449 and 3,232 as a VM's first run | 4.7 |
| Lean, with 7 lanes in place of 13 | This build | 749, and 285 ms late | 3.7 |

The leader's admission rate was 2.1 to 2.2 million in the second VM, with either release, and 1.8 under 5% steal. Its own executor set that in 25 to 30 samples of 30.
So a backlog drains at a tenth of the rate at best, and a run that loses a few percent of its CPU time never drains it. Both mixed pairs lie within the range of 0.3.0, so neither side alone is shown to be the cause.

**The generator did waste a core.** Each of its 13 lanes drew the sender of every row, to keep a thirteenth. A table now rules out the others' rows from the bare die, and the rows are the same.
Scheduling two million rows on 13 lanes took 1,674, 1,521 and 1,348 ms of CPU time before, and 867, 713 and 723 after, alternately on a busy machine. **The whole benchmark has not been run since.**

**The replicas may have lost a little too.** In three of four sampled runs, this build's leader waited for a straggler in 4 or 5 samples of 30, at 1.6 to 1.9 million. With 0.3.0's replicas it did in 0, 0 and 1. The fourth had the change in the first row below.

| One change to this build | p99 | Verdict |
|---|--:|---|
| The leader's executor holds 6 quanta in place of 2, and a straggler is 96 ms behind in place of 32 | 252 | The best lead. The two were not tried apart, nor beside a flood. |
| Blocks of 8 ms | 637 | It adds 5 to 10 ms to the median. |
| Replicas at `nice 10` | 3,348 | Lost, though the generator was only 8 ms late. |
| Shorter send intervals: 42,000 messages a second in place of 32,000 | 4,383 | Lost |

## Why the largest members' sites have the longest tail

In the runs above, the tail was longest at the site of member 1, and fell with the size of each site's largest member: 1,786 ms above the floor at site 1, then 1,129, 714, 400, 261, 223 and 189.
The medians of the other six sites stayed 49 to 62 ms above it. That is what the leader's fair queue does: a member below its share passes, so all of a backlog falls on the largest.
It shows a ledger at its capacity, and no fault of those members' credit. We inferred this from the order of the tails, and did not trace single batches, nor a run with 10,000 members.

## The daily peak

It is 120,000 signed offers and acceptances a second, with 300 bytes of details, on links of 1 Gbit/s.

| First VM | p99 | Cores that the nine busiest kinds of thread ran; waited for |
|---|--:|---|
| As it is | 163 | 22.8; 20.9 |
| No cap on the links | 157 | 22.8; 20.6 |
| A fixed send interval of 5 ms | 168 | 23.2; 23.8 |
| Links of 10 Gbit/s, so that nothing is spread (7% steal) | 179 | 22.1; 24.8 |
| No details | 138 | 21.9; 13.5 |

No link carried over 220 Mbit/s of copies, no interval was over 31 ms, and the busiest of the proxy's threads took 0.3 cores. But threads waited for a core nearly as long as they ran, and a payment passes a dozen in turn.
Members' connections take 8 of those cores, and the generator 3.4. Details add 0.9 on the protocol's threads and 0.6 in the executor's stages.

| Second VM, with a million accounts | p99 | Messages a second |
|---|--:|--:|
| As it is | 145 | 38,000 |
| Members that sign are asked for up to 6 ms plus three quarters of their gateway's spare time, in place of half | 138 | 29,000 |
| 12 lanes in the generator in place of 6 | 151 | 38,000 |
| Four fixed cores for each replica | 146 | 38,000 |
| Replicas at `nice 10` (5% steal) | 250 | 38,000 |

So the cure is a cheaper message. The longer interval should be tried again once that exists, since it gains only by saving CPU time.

## Connecting 10,000 members

It did not finish within a limit of 45 s on the whole run. A client can already pay after its first pong, and only `Client::ready` and the benchmark wait for the survey.
But each client shakes hands with all seven replicas. On a busy machine 900 members took about 34 s of CPU time in the threads that connect, or 5 ms a connection for both ends and the proxy. The profile is flat.
So 70,000 connections would take 32 cores about 10 s. To connect in 3 s, a client must dial fewer replicas, for which gateways would have to tell it their round trips to each other. That was not built.

## Wrong guesses

We expected the links or spreading to explain what details cost, a shorter interval to help the daily peak, and a generator with priority to steady both runs.
