# Holds in elapsed time, and a date that follows a majority

**Status:** current.

**Summary:** Holds age by a lower bound on elapsed time that uses no wall clock. The date follows clocks on which a majority agrees, and jumps by over a day only once the operator confirms it.

## The problem

[Ledger time](ledger-time.md) was one number for two jobs. It dated payments, and it ended holds. Whenever the date had to be corrected
ahead, open holds were cut short. Three rounds of rules for steps left three known issues ([L4](../bugs/retention/L4-wrong-clocks.md)). Cases on real processes then showed faults inside the promises:

- With three replicas down, one machine that was paused for 40 s ended a hold of 30 s within a second. It had carried the readings of the three dead clocks forward on its own, and so saw four that agreed.
- After a restart of four replicas, one slow clock dated a payment three days back.
- An idle ledger ordered no block, so a read with a token showed an expired hold for ever.

## Holds

Each block carries the time for which the previous stamped block has been in its leader's log, by `CLOCK_MONOTONIC_RAW` and less 200 parts in a million.
These intervals cannot overlap, so their sum never runs ahead. What is left to choose is how to bound the lateness.

The table gives the time that was not counted during each hold that expired in simulator seeds 0 to 1,999. Those runs are full of crashes and blackouts.

| Option | Holds | Early | Median | p90 | p99 | Worst | Over 0.65 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| The leader counts only on its own clock | 17,442 | 0 | 0.12 ms | 31 ms | 2.7 s | 8.1 s | 3.7% |
| **Heartbeats also pass on the age of the last block** | 17,509 | 0 | 0.12 ms | 24 ms | 1.8 s | 7.0 s | 2.1% |

With the second, time is lost only if no replica runs through it. We did not store a clock on disk to count a blackout, because only a wall clock could measure one.

A block carries the increase and not the sum. With the sum, a new leader would have to execute its inherited blocks before it could cut one.

An idle leader cuts a block when a hold is due, and once a minute. Letting a read hide an overdue hold would have needed no block, but the answer would then disagree with the
balance proof for the same height. The minute bounds what a blackout forgets, and keeps a short blackout after a long idle time from looking like a long one. It costs 1,440 small blocks a day.

## The date

These options were weighed by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a date that is behind catch up? | At once, to what a majority agrees on. | Double speed backdates payments for as long as the error is large. It only protected holds, which no longer need it. |
| What is agreement? | A majority's readings of the last second lie within 5 s. | The median of all needs no agreement, but four clocks that are wrong in different ways would move the date. A limit of 200 ms would stall a cluster whose time service is only sloppy. |
| What if nobody knows the date? | Gateways refuse payments. Reads and the operator's other commands go on. | If the leader cut no block, the confirmation could not be ordered. |
| What if the leader knows less than the gateway? | Each forwarded message carries the gateway's lower bound. | Holding batches at the leader needs a second queue, and does not help a leader that was paused. |
| What if most clocks step over a day ahead while the cluster runs? | It goes on by its own count if a majority has run through the step and one clock still backs that count. Otherwise payments wait. | Always going on backdates payments after all machines were paused, which for a single replica is one fault. Always waiting lets a fault of four clocks stop payments although the other three show it up. |
| What does the operator confirm? | A date. Clocks within a day of it may be followed. | A bare "yes" would also cover a later and wrong jump. Setting the date outright makes a typing error permanent. |

A new ledger takes its first date from agreement alone. `kestrel restore` confirms the date of the machine that runs it, so its runbook needs no new step.

## What we got wrong

- The first rule for a large step trusted any replica that still had a count. One machine that was paused through a blackout would then have overruled six right clocks. A majority must now know the date at first hand.
- Readings expire after a second, but a paused machine's second spans the pause. For that second it still saw four stale clocks agree. A peer's recent bound now overrides them.
- A new ledger's gateway took a payment by the clocks' agreement, and did not keep that date. The agreement ended before the payment was ordered, so its block was dated 5.07 s back (seed 543). The gateway now keeps the date and passes it on.
- Between a new ledger's first stamped block and the next heartbeat, its replicas doubted the date (seed 2302). They now consult the clocks as that block arrives.
- With a clock that gains exactly 200 parts in a million, 14 of 400 seeds counted one nanosecond too much, through rounding. The bound now takes off two.
- The simulator took a block to be cut when it was first written or sent. For a lone replica that does not speculate, that is up to 2 ms later, which the old margin of 0.4 s had hidden.

## What is left

A leader that wakes from a pause can backdate what its own gateway takes before the next heartbeat arrives. [Another page](lying-leader.md) says how voters bound one that lies.
