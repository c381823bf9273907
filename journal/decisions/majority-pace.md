# What sets the pace under overload

**Status:** current.

**Summary:** A majority and one spare set the pace, a broad load gets blocks of up to 12 ms, and late syncs no longer cut the load that was being carried. That carried 13% more on seven machines. A million a second is still not carried.

## Questions for separate machines

One machine cannot answer these, since its replicas get one core each, and so have none idle.

1. With 10,000 members and more load than seven machines of 8 cores carry, for how much of the time does each of the leader's bounds keep it from cutting a block, and what does lifting each gain?
2. On the same machines, in turn with the start: what does the new pace carry under an overload, and does that fall as the overload grows?
3. Stolen cores differed too much between those runs. So what do the old and the new rules carry when they take turns within one run, with the faster executor, and is every answer right?

## Which bound binds

A [trial build](../../experiments/flow-trace.patch) charged the leader's time to whatever kept it from cutting, and changed its rules every 5 s. It had no link-time optimisation, which makes the executor's serial thread about 2.5 times as slow.
1.2 million signed operations a second were offered, and the lead was held in place. Each row is two or three turns of one run, whose answers were not checked.

| At b385fea5, with | Thousands carried | What mostly bound |
|---|--:|---|
| Nothing changed | 362 | A straggler, for 53 to 100% of the time |
| No straggler waited for | 344 | The leader's executor, for about 80% |
| That, three times the room in that executor, and twice the slack | 345 | The leader's executor |
| No straggler waited for, blocks of 12 ms, and twice the slack | **442** | The leader's executor |
| Such blocks and slack, and stragglers waited for | 403 | A straggler, for about 60% |

So **leaving a straggler behind gains nothing by itself**: the leader is about as slow, since it also takes the straggler's members. The size of blocks matters more. The serial thread's CPU time allowed 550,000 a second with blocks of 2,000 operations, and 700,000 with 8,000.
The window of late blocks seldom bound. In the run's last 12 s the leader's archive worker was 32 MB behind, and the rate fell to between 60,000 and 190,000. That was not traced.

## What changed

The controller had been fixed more than three times. Two of its three terms were rewritten, each in a file of its own, and its two thresholds for fast and slow machines went, as did the depth that followed CPU time. The leader's own term and the estimate after a step are as they were.

The [timed scenarios](../../crates/sim/tests/scenarios/stragglers.rs) now have a cost for each block, waits for a core, and stolen time. The start carried 58% of an ideal executor's rate there, and 51% beside two stragglers. Each row below takes out one rule.

| Rule | With it | Without |
|---|---|---|
| A broad load triples the quantum and the slack | 82% | 64%, and 78% if it doubles them |
| A replica with less than the majority's capacity is not waited for | 79% beside two stragglers | 64% |
| Unless it is the spare, and has four fifths of the pace | 72%, and a failure stalls the ledger for 253 ms, or 145 to 351 on 20 more seeds | 80%, and 1,451 ms after 11 s of overload |
| A block grows for as long as it would wait for the executors | a p99 of 203 to 277 ms at 69%, on six seeds | 246 to 479. The gain is uncertain: with the rule, 3 of 15 later seeds had 369 to 464 |
| The load that was being carried goes on while blocks are up to 250 ms late | the longest wait is 270 ms with syncs of 150 ms everywhere | batches are refused |

The deeper pipeline costs a flood's neighbours more than before, so a load counts as broad only if its members are many. A flooder with small batches had put the others at 190 ms, where 150 are allowed.
The same search found that [a catch-up asked for the same blocks again and again](../bugs/recovery/a-catch-up-pulls-the-same-blocks-again.md).

## On real processes

| Case | Start | New | |
|---|--:|--:|---|
| Seven machines, 1.2 million offered, rules in turn every 4 s for 80 s: thousands carried | 454 | 513 | One run of one build with the faster executor, whose old rules were an imitation. Answers were not checked. |
| Seven machines, separate runs: thousands carried | 315 | 345, 285 | No verdict: one to three machines lost 2.7 to 4.5 cores, and not the same ones. Answers were not checked. |
| One core for each replica, 200,000 for 10 s from 2,000 members: median; longest wait, s | 6.2; 25.2 | 1.6; 16.2 | |
| The daily peak on 24 cores: p99, ms | 165 | 163 | |
| A step to a million: median; p99 | 120; 373 | **131**; 386 | Blocks grow while the cores are short. |
| Ten flooders: the others' p99 | 224 | **240** | |

The last four are single runs on a busy machine, in which every answer was right. **They show no gain for the step or the flood, and perhaps a cost.** A starved gateway was not timed, and the interval of 2 ms is unchanged.

## What failed, and wrong guesses

- **A follower that began to pull blocks at its first backlog.** We blamed Raft for sending it each block four times, and that was the defect in the pulls. The change passed the simulator, in which a pull costs its source nothing.
  On seven machines three followers left Raft 7 to 25 blocks behind, for a backlog at their archive workers. Peers serve pulls from those same workers, so the three executed 200,000 a second of a possible 700,000, and fell 6,000 blocks behind.
  It was taken back. **Every real run of the new rules above had it,** and none was made after.
- Serving a queue in order up to 100 ms, and not 30, gave 203 to 277 ms against 194 to 228.
- A floor under the window, at what a late block shows to get through, gave 83% against 82%.

## A spare under a load that only four can carry

[A trial](../../experiments/spare-at-any-price.patch) waited for the best replica behind a bare majority however slow it was, and held back the load that was being carried. In the scenario, three executors fall to 53,000 a second under a load of 90,000, and a fourth replica is killed 4 s later.

| On the default seed | As it is | The trial |
|---|--:|--:|
| Carried in those 4 s, of the ideal | 56% | 36% |
| The longest wait before the failure | 182 ms | 1,723 ms, and growing |
| The stall after it, where 478 ms are allowed | 1,964 ms | 877 ms |

**No pace can do better for the members.** A block is final only once four replicas have executed it, so after the failure a slow one must execute all that was offered. Whatever it lacks waits either in its own log, or at the members.
In its log that backlog costs time only if a fourth replica fails. At the members it costs as much at once, which the [guarantees](../../docs/guarantees.md) rule out. So we left the rule, and the expected failure, as they are.
Only a slow replica that skipped ahead by snapshots could shorten the stall, and then to no less than the time that one takes to fetch and load.

A simulated pause of all seven for 8 s at 120,000 a second, with 200 bytes of details, stolen time and links of 1 and 2 Gbit/s, left no follower behind in its drain. So [that failure on real machines](../bugs/consensus/late-copy-leaves-a-follower-behind.md) is still not traced.

## What stands in the way

- **The leader's executor.** It bound for 80 to 90% of the time in the runs of question 2, at 350,000 a second, while three followers executed a block in under half its time. A leader cannot be left behind. Moving its members away was not tried.
- **The archive worker.** With the faster executor it is what falls behind first. The pace does not see that until the leader's own is 32 MB behind, or a majority's.
- **The spare is not always kept.** The rule sees only an executor's queue, so it misses a replica that pulls blocks or whose archive lags. Nor may it hold back the load that was being carried.
  So a lasting load that only four replicas can carry leaves the other three ever further behind, and a failure then stalls the ledger until one has caught up.
  `a_failure_costs_little_after_a_load_that_only_four_replicas_can_carry` is its expected failure.
- **A spare can also be waited for too readily.** The majority's mean rate falls with what it is fed, so a replica with three fifths of its speed passes for one with four fifths. Three such held a simulated overload to 51%, against 82%.
- **The send interval.** Any standing queue raises it to as much as 500 ms, which then makes up most of the p99.
- The largest member's seconds before the cut are the fair queue's doing: with equal weights, it takes the whole of an overload of up to its own size.
- The stall at 500,000 a second and the fall to 25 a second on starved cores were not reproduced. On one core each, the start never fell under 24,000, but no leader was paused.
