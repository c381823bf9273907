# Peers discard the heartbeat that would expose a restored machine

**Status:** fixed. [The rule of doubt](../../decisions/doubt.md) keeps such a heartbeat until its sender has checked it.

## How it showed

In `restored-memory` seeds 7700077 and 613001247, a restored leader went on unnoticed, although its peers had had heartbeats that it had forgotten. It computed other results than theirs for the same blocks.
Neither run lost a payment before it was stopped. But such a replica has forgotten its votes, so it could, as in [any restore that no peer can tell](restores-that-no-peer-can-tell.md). This was not tried on real processes.

## Cause

A peer keeps only the latest heartbeat of the present process, and it is the restored process that checks it. That evidence is lost in two ways, which matter only where the clocks cannot tell either.

- **A later heartbeat replaces it.** In the first seed the machine lost 158 ms, and then got no heartbeat for 182 ms while its own got through. The peers replaced the forgotten one with a newer one, and repeated that.
- **Another process ran in between.** In the second, the replica restarted between the snapshot and the restore. The peers dropped what they knew of the first process, and met it afresh when it returned.

## Fix

Not attempted. A peer cannot simply keep the old heartbeat until its challenge is answered. The same field answers the other side's challenge, so two replicas that challenge each other would wait for ever.
The greeting needs a second field for the evidence, which replicas of 0.2.0 must be able to read past. A peer must also keep the last heartbeats of a few earlier incarnations.

## Test

Seed 613001247, which has not been redrawn, is in `crates/sim/tests/failing/seeds.txt`.

## Cost

None.
