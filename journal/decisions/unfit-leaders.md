# One judgement of the leader

**Status:** partly replaced by [thin links](thin-links.md).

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

| The leader's fault | It led for | What ended that |
|---|---|---|
| An uplink of 6 Mbit/s, whether or not it was told 1,000 | 3.0 s | the judgement |
| The same, with heartbeats behind the blocks | 0.2 s | an election |
| A downlink of 5 Mbit/s | 3.4 s | the judgement |
| A slow disk, or a slow executor | 1.3 s | the rule for slow workers |
| A thousandth of its protocol's thread | 0.1 s | an election |

In none did the lead move again in the next 20 s. It does not move under an overload of all executors, all disks or all configured links, for one slow gateway, or for a member that floods every gateway.

On real processes at 60,000 a second, one run each on a busy machine: a leader with 15 Mbit/s made way 2 to 3 s after its gateways became late. One with 30 Mbit/s stayed, because gateways now spread their batches, and it carried the load.

## What failed, and our wrong guesses

- **Doubling the wait with each unfit leader was too little.** With every site's blocks 7 s late, the lead moved more than the three times in a minute that the test allows. The wait now triples.
  But a lasting fault of one replica would then slow the judgement of every later leader. So a leader that has served most gateways on time for 10 s gets the short wait again.
- **We took it that flow control keeps barriers prompt under any overload.** On thin links that nobody has configured it does not, and the lead moved four times in a minute.
  The links' estimated capacity could not excuse that, since it grows back to the default within seconds. Heartbeats now carry the last measurement itself, for up to five minutes.
  With one minute, the lead still moved two or three times on half of the seeds. With five, and with no move for placement while most gateways are late, it moves once at most.
- **The simulator passed, and the first run on real processes failed.** A leader with 15 Mbit/s stayed for all 35 s. The limit for late work grew with the measured round trip, which a standing queue at the leader's link lengthens.
  With a bound on that part of the limit, the next run passed.
- **A sound link can look full.** Followers that were short of processor time read the leader's marks late, and it took its link for 4 MB/s. A peer's lag is now taken off its marks' delay.

## What is left

- If all links are overloaded and `tuning.link_mbit` is not set, the lead may move once, because only a trial shows that another link is no better.
  That holds for this judgement alone. Where heartbeats queue behind blocks on such links, leaders are also lost to timeouts: 14 terms began in a minute in the simulated network of packets, at 10 Mbit/s and five times the load that one link carries.
  Later, 2 to 7 began on seeds 0 to 7. All came within seconds of the first change in the run that we traced, when every gateway sends its backlog again and so fills its own link. Giving every replica the window of a congested link as soon as it heard of the unfit leader changed none of those counts.
  Six such windows still queue for 300 ms at 10 Mbit/s, and a peer counts as gone after about 200.
- A leader that carries the load stays, even if its link is full now and then.
- A leader is not judged while a majority's workers lag by over 60 ms.
- A replica that restarts forgets that another was lost, unless that one stepped down and says so. That can cost one early trial.

## What more seeds showed

`a_leader_with_a_slow_uplink_gives_way` failed on 12 of 20 seeds when heartbeats queue behind the blocks. There were three causes.

| Cause | Change | Effect |
|---|---|---|
| The leader's heartbeats came in bursts. Each gateway lost touch for about 60 ms in every 300, and began its watch again, so none complained for 4.5 s | The watch outlasts 200 ms without touch, and the leader counts its reports | The leader gives way about 3.5 s after the fault, instead of 7.5 s. Most of those seeds still failed |
| Later moves for placement chased the round trips of the unfit replica | The map leaves it out while it waits, and a move must then gain 17 ms | 11 of the 12 pass. The cost is a leader that may be up to 17 ms worse during that wait |
| A leader that heard only some followers named a far one | It then steps down without naming any | The last one passes |

Followers still hear the old leader's queued heartbeats for up to 2.7 s after it has stepped down, and elect nobody meanwhile.

`an_overload_of_all_links_moves_the_lead_once_at_most` still failed on 3 of 21 seeds, and the judgement was right: nothing became final for 16 s.
Appends took all the room on the leader's links, so it dropped the followers' requests for missing pieces. They gave those appends up, and the repeats kept the links full.
An answer of up to 16 KiB now needs no room. Over the 21 seeds the longest stall fell from 17.1 s to 7.6 s, and all pass. Larger answers can still be dropped.
