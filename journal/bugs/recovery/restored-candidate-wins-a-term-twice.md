# A replica that is restored by a moment can win the same term twice

**Status:** stated limit. It is a form of [a restore that no peer can tell](restores-that-no-peer-can-tell.md), which the simulator's oracle does not model.

## How it showed

Seed 106 of the family `restored-memory` fails with `OneOrder: replica 1 is not the first to lead term 6`. It has three replicas.

| Time, s | What happens |
|---|---|
| 6.537 | Replica 0 hands the lead over, and votes for replica 1 in term 6. |
| 6.565 | Replica 1 is saved. It is still a follower in term 5, and that vote is on its way. |
| 6.567 | The vote arrives. Replica 1 leads term 6, and cuts blocks 60 to 63. |
| 6.574 | Replica 2 votes for it too. Nothing that replica 1 has sent since the snapshot has reached it yet. |
| 6.580 | Replica 1 is restored, and has lost 14.5 ms. The seed withholds its generation counter for 400 ms. |
| 6.587 to 6.593 | The forgotten blocks and a forgotten heartbeat reach the peers, which make 60 to 62 final. |
| 6.593 | Replica 2's vote arrives. Replica 1 leads term 6 again, and cuts rivals of those blocks. |

## Cause

An election vote counts for whichever run of the candidate receives it, since a restore keeps the incarnation. Every message that the restored process had received was sent before its sender had heard anything forgotten.
So the process has just the inputs of a sound one that stood still for 14.5 ms and lost one vote, and that one must take the lead.

The result is that of a leader that is restored to just after its election, which [the guarantees](../../../docs/guarantees.md#restores-that-no-replica-can-detect) describe: it cuts new blocks in the places of those that it has forgotten.
The oracle allows such blocks only to a machine that led when it was saved (`orphans_term`), and allows no second election in a term.

It is no regression. The code of elections and of the checks on memory is the same as in `d2957aed`. Other changes redrew the seed, so that the snapshot fell within a handover.

## What it can cost

No payment is lost and no answer is wrong up to the violation, where the run ends.
In a trial that was not kept, the oracle allowed the second election and took term 6 for the `orphans_term`. The seed then passed every other check, with 1,415 answers and 81 reads.
The restored process ended 13 ms after its election, and a later one gave up its rivals.

A payment can be lost on the terms of the stated limit: there is no generation counter, and the restored leader finds a majority that has seen nothing of what it has forgotten.
A real replica reads its counter before each round of events, so with one it would have restarted before it counted the second vote.

## The proposed fix

No change to the protocol can tell this run from its sound twin. Counting only votes that answer a fresh challenge would add a round trip to each election and handover, and a leader that is saved just afterwards would cut the same rivals.

The oracle should treat the case as it treats a restored leader. A process that came out of a snapshot may win a term again if its own machine won that term in the lost time, and that term then becomes its `orphans_term`.
Every other second election must still fail, and so must two final blocks at one height. That changes a fault test, so it needs an independent review, and has not been made.

## Test

None. The seed fails at `59f1f8d7`. Later changes redrew it without touching the cause, so it is no longer in `crates/sim/tests/failing/seeds.txt`.
