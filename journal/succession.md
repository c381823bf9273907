# Failing over in half a round trip

**This is not merged.** The code is [a patch](../experiments/succession/README.md), and the last section says why.

## The problem, and how we knew

Losing the leader stalls everybody for 430 ms: 150 of timeout, 70 of pre-vote, 70 of vote, and the rest to certify. A shorter timeout alone makes false alarms common, and in Raft
a follower that votes in error has entered a later term, which unseats a sound leader.

## Options

The first three figures are from a model of the reference network.

| | Stall, silent leader | Against |
|---|---|---|
| A 60 ms timeout, and a named successor that skips the pre-vote | 310 ms | a successor that is cut off unseats a sound leader |
| Pre-votes sent unasked, then Raft's vote | about 300 | it keeps a whole round trip |
| Votes sent unasked | 230 | a follower that votes in error is lost to the present term |
| **Votes sent unasked that can be taken back**: pledges | 136 to 162 ms in the timed simulation; 103 for a killed leader | it goes beyond Raft, and needs its own proof |

The simulated stalls are at the six sites that survive. They leave out the members at the leader's own site, who must also change their gateway.

## How it works

The leader names its successor in each heartbeat. A follower suspects the leader when the link from it ends, or when a heartbeat is late by twice the worst recent lateness, and by 30 ms at least.
It then writes a *pledge* to disk, takes no more blocks, and sends the pledge and its open batches to the successor, which wins the next term once it has a majority.
The follower stays in its term. If the leader speaks again it withdraws the pledge, and is released once the successor has heard that without having used it.
If the successor dies meanwhile, the leader frees the follower by standing again. Ordinary elections skip the term that is pledged.

The model checker came first. Within its bounds on three replicas agreement holds, and it finds each of three bugs that we put in: taking blocks while pledged, a release that does not ask
whether the pledge was used, and a replica that recovers from a lost disk without regard to its peers' pledges.

## What failed, and our wrong guesses

- **A killed leader stalled one site for 256 ms, and a silent one for only 162.** A new leader sends each follower all that follows its last known final block. raft-rs ignores an append that begins below the
  follower's commit index, however far it reaches, and after a quick election it does. That cost two round trips. The follower now skips the committed part.
- **The leader never noticed a stranded follower**, because that follower kept leaving to catch up, which restarted the wait. The wait now adds up.
- Our first test demanded that the term never changes while three followers flap. Once they had been away for 1.5 s, the lead moved to a site that was then better, as it should. The test now allows such moves.

## What is left

Two of the forty overload seeds fail with the patch. Neither is a wrong answer, and neither cause is in the patch, which only changes the schedule:

- **Seed 31.** A member leaves a paused gateway and comes back. Thousands of its abandoned batches are there, all repeats by now, and each costs a lookup of 5 ms. Its new repeats wait behind
  them for more than 10 s. The history should not look up what nobody waits for.
- **Seed 19.** A pause of 183 ms now changes the leader. Five seconds later the lead moves back for a gain of 2 ms, in the half second in which the check demands normal latency.

The new test of a stranded follower also fails, at its last step: the lead moves to a better site while it measures. The patch has not been through the fault simulator's seeds, the golden files or real processes.
