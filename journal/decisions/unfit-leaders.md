# One judgement of the leader

**Status:** current.

**Summary:** Gateways report where their work waits, and a leader makes way when most wait too long and another could do better. That replaces six timers. A replica that has lost the lead waits three times as long each time.

## The problem, and how we knew

A leader whose uplink fell to 30 Mbit/s kept the lead for a minute or more, while the cluster settled half of its load (`leader_with_a_slow_uplink_stays.py`). And the lead returned to a replica that flapped every 6 to 8 s.

[H1](../bugs/consensus/H1-leader-behind-a-black-hole.md) and its reviews had left six timers in the leader. They ran while nothing became final, while no block reached a majority, while a backlog aged, while several gateways were unheard,
while one was, and while no block was cut. Each watched one cause, and a leader that was only slow tripped none.

## The limit

A move stalls members for about 100 ms, so moving pays almost at once. What sets the time is telling a fault from a hiccup, and the leader's fault from everybody's.
Work must be seen to be late, which takes about 0.5 s on the reference network. A probe must be late too, and idle gateways must repeat it, which takes as long again for each. We then wait 2 s, to outlast the backlog of an election or a pause.

## Options

| Option | Judgement |
|---|---|
| A seventh timer, on the uplink's rate | It misses a slow executor, and is one more case. Not built. |
| Gateways time their batches, and a majority of late ones unseats the leader | Under overload batches wait on purpose, so one member could move the lead. `any-queue-unseats` among the planted bugs is this design. |
| Gateways time only barriers, which pass the leader's queue | No member can delay those. But a leader that paces itself to its slow executor keeps them prompt. `no-queue-unseats` is this design. |
| **Both. A late barrier counts against the leader, and a late batch only if the followers are half idle and far better equipped** | Chosen. |
| Followers give their pre-votes when they are unhappy, and the leader has no say | Only the leader knows its link and its queue, and it can hand over without an election's stall. A leader too slow to judge itself misses its heartbeats. Not built. |

A gateway sends no probe while all is on time, so an idle cluster still cuts no blocks. When one gateway's probe is late, all the others probe too. So a plain majority is enough, where there had been rules for one gateway, for two and for most.

A late barrier is excused if a majority's workers lag, if the leader's queue is full and moving, or if half of the followers' links have lately been full at no better a rate.

A leader whose disk is far slower than the others' still hands over after a second, by the rule for placement. Gateways hardly see that fault, since it costs them only one vote.

## Coming back

Each replica records how the recent leaders left office. A loss is one strike, being slow two, and being unfit four. The wait is 4 s, times three for each further strike in half an hour, up to 16 minutes.
The peers keep the record because a replica that crashes again and again forgets its own. A replica that waits only ranks last, so the record can never prevent an election.

The price is that the lead may stay at a worse site for that long after a fault of the network. An unfit leader is first tried again after 108 s, where it used to be half an hour, and then every 16 minutes.

## Results

In the timed simulation at 20,000 a second, on seed 0: `cargo test --workspace --test scenarios fitness -- --nocapture`.

RESULTS

## What failed, and our wrong guesses

- **Doubling the wait with each unfit leader was too little.** With every site's blocks 7 s late, the lead moved more than the three times in a minute that the test allows. The wait now triples.
  But a lasting fault of one replica would then slow the judgement of every later leader. So a leader that has served for 10 s without fault gets the short wait again.
- **We took it that flow control keeps barriers prompt under any overload.** On thin links that nobody has configured it does not, and the lead moved four times in a minute.
  The links' estimated capacity could not excuse that, since it grows back to the default within seconds. Heartbeats now carry the last measurement itself, for up to a minute.

## What is left

- If all links are overloaded and `tuning.link_mbit` is not set, the lead may move once, because only a trial shows that another link is no better.
  In the simulated network whose heartbeats pass a full link, so that no sender ever paces itself, one seed of two moved it three times in a minute.
- A leader is not judged while a majority's workers lag by over 60 ms.
- A replica that restarts forgets that another was lost, unless that one stepped down and says so. That can cost one early trial.
