# Failing over in two hops

**Status:** current.

**Summary:** Pre-votes and votes are sent unasked. Votes that can be taken back were faster, and lost.

## The problem, and how we knew

Losing the leader stalled everybody for 430 ms: 150 of timeout, 70 of pre-vote, 70 of vote, and the rest to certify. A shorter timeout alone makes false alarms common, and in Raft
a follower that votes in error has entered a later term, which unseats a sound leader. On a starved host we had also seen 48 terms in 80 s.

## Options

The figures are the longest stall at any site on the reference network, by arithmetic and with no time for work. That site is always the lost leader's own, whose members also change their gateway.
A silent leader adds its timeout, 45 ms on average.

| | Killed leader | A false alarm by a minority | Against |
|---|---|---|---|
| Raft's pre-vote and vote, once the link is reset | 252 ms | is free | two round trips |
| Pre-votes sent unasked, then Raft's vote | 223 | is free | three hops |
| **Pre-votes and votes both sent unasked**, as in Viewstamped Replication | 202 | is free | a vote may be given before its candidate stands |
| A named successor that skips the pre-vote | 184 | unseats the leader | it fails the requirement |
| [Pledges](../../experiments/succession/README.md): votes that can be taken back | 155 | stops that follower for a round trip, and may strand it | a new hard state, which recovery must know of, beside an ordinary election |

We built the third and the fifth, and model-checked both. Pledges are 47 ms faster on a rare day. But each false alarm then costs transfers, and a short timeout brings many on noisy machines. They
also add 400 lines to the part of the system in which two audits found most defects. The two-hop election *replaces* the old one: five kinds of message became one, and a handover is no longer a state.

## How it works

- A follower suspects its leader when the link from it ends, or when its next message is late by a margin. The margin is twice the worst recent lateness of that peer's heartbeats, from 30 to 150 ms.
- It then puts a *pre-vote* in its heartbeats: its term and the end of its log. That promises nothing, and it goes on taking blocks.
- The leader's heartbeats name its successors in order. Whoever sees a majority's pre-votes votes for the first of those that can win, and sends the *ballot* to all. Whoever hears a ballot votes likewise.
- A leader hands over by voting for its successor.
- If that election fails, a replica that sees a majority's pre-votes stands itself. The waits double with each failure, and no pre-vote is given while a vote is being synced.

**What is new for safety** is only that a ballot may come before its candidate has stood. So it names the end of the candidate's log, and counts for no other. Our first thought was that any longer log would do, as it
would in Raft. But a replica that has lost its disk makes its old votes void by a barrier, which works only because the old candidate's log lacks that barrier. The model checker elects two leaders in one term
without this rule (`an_early_vote_is_safe_only_for_the_very_log_that_it_names`).

## Results

In the timed simulation with the real client, `cargo test --test scenarios failover -- --nocapture`. [Performance](../../docs/performance.md) has real processes.

| Longest stall, ms | The network alone | Killed | Silent |
|---|--:|--:|--:|
| Reference | 202 | 209 | 263 |
| `oceans.csv` | 249 | 234 to 253 | 287 to 313 |
| `continent.csv` | 78 | 90 | 141 |

On real processes at peak a killed leader stalls its site for 246 to 256 ms, and a paused one for 311 to 347. At 3,000 a second it was 223 when killed, so the backlog explains over half of the difference. At 1% loss
it is 550 to 570, which we have not traced. In the simulation the other six sites stall for 115 to 145 ms when the leader is killed. A planned handover stalls a site for 94 ms, where it took 117. A leader that pauses for under 60 ms keeps its place. One that comes back during
the election may split it, which costs up to 250 ms at one site and about 130 at the others.

**The target of 200 ms cannot be met by this design**, since the network alone takes 202. Site 1 as the successor would give 187. We did not choose by that: the lead would then move once more, for 3 ms, and
members would lose more than they had gained.

## Where the leader belongs

- Placement assumed that members use their nearest gateway, although clients choose by total latency. So it moved the lead for gains that did not exist, such as 2 ms with replica 1 down. It now chooses as they do.
- On noisy machines the lead stayed at a worse site for minutes. A gain had to exceed the measured noise without a break. Now the time in which there is a gain adds up, and noise only makes an idle cluster wait as long as a busy one.
- A leader that could certify nothing for 2 s stepped down whenever any replica was absent. With a bare majority and a disk that took 3.2 s, it did so for ever. It now does only if a peer reaches a replica that it does not.

## What failed, and our wrong guesses

The fault simulator found the first three, each in one seed of 300 to 20,000.

- **We let replicas vote unasked in every election.** With some links down they chose, again and again, a candidate that could not hear a majority. Only the first election after a leader's loss is now unasked.
- **We put the random wait before the pre-vote.** The fourth pre-vote then set off two candidates at once, in every term. It now comes before standing.
- **A voter repeated its ballot whenever the candidate's log differed.** Two ballots for different logs then echoed each other for ever.
- **We counted pre-votes of earlier terms.** A leader that woke from a pause saw those that had deposed it, stood at once, and unseated its successor: a stall of 411 ms.
- With pledges, a killed leader first stalled one site longer than a silent one, because raft-rs ignores an append that begins below the follower's commit index. Here the pre-vote says where each log ends, so no guess is needed.

## What a review found

It found no way to elect two leaders or to lose a block. Clusters of 1 to 5 and of 7 replicas elected a leader at delays from 0 to 1 s, and in 400 runs no minority that flapped, paused or
was cut off one way unseated one.

- **Safety rests on the pre-votes**, which we had denied in a comment. A recovery round moves everybody one term past the highest that it finds, so a vote that its giver has forgotten
  must lie no further ahead. That holds only because a first vote takes a majority's pre-votes from the very term before, each of them on disk. The model let a vote be only for its candidate's next term, and so
  could not show this. It now forks the log without that rule, and the simulator checks it. The model still lacks a second ballot for the same candidate's longer log.
- **No test caught `vote-for-another-log`.** One does now.
- **A leader that could not certify stayed for ever**, if others could lead but reached no *more* peers than it did. Heartbeats now say *which* peers their sender reaches, and a leader makes way if a peer reaches one that it does not.
- **The lead moved for ever while two links were down**, because a map kept the delay of a dead link. The same sets cure that.
- **Nothing bounded the margin.** After three followers had flapped, a silent leader stalled the ledger for 1.5 s. It is now the election timeout at most.
- On `oceans.csv` a killed leader stalls a far site for 252 ms, where our test allowed 243. Its floor had counted only the lost leader's own site, and the network alone takes 249 at that other one. A gateway could send to the
  successor with its pre-vote, which is 58 ms sooner there. We did not build that, since each false alarm would then order a tenth of a second's transfers twice.
- **Open:** a leader with a slow disk now hands over by a ballot that waits for that disk, so its followers time out instead: no block is final for 165 ms, where it was 95. If a silent leader's first successor
  has a disk that has just become slow, that is 545 ms, where it was 345.
