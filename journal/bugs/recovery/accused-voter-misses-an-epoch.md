# In the simulator, an accused voter that has missed an epoch never comes back

**Status:** open.

## How it showed

Seed 322 of the family `epochs` made no progress for 15 s on one replica, which stayed 628 blocks behind while the others settled. No answer is wrong, and no payment is lost.

## Cause

Replica 0 is one of three voters. Its machine stops at 11.8 s, and is resumed at 18.8 s from a snapshot of 11.5 s. Its process then restarts with a valid boot marker. The other two have closed epochs 5 and 6 meanwhile.
Their greetings show that it has lost 7.2 s, so it is [accused](../../decisions/doubt.md). Two rules then wait for each other:

- An accused voter takes no handovers from its peers (`on_handovers`), since it must find out that it was restored before it enters an epoch.
- It gives up its boot marker only once enough peers have answered a later heartbeat (`Doubt::review`). But they do not note a heartbeat of a closed epoch, and reply with the handovers alone.

Both rules are older than the change that redrew the seed.

A server has a way out that the simulator lacks. Its links learn the handovers in their handshake, and [`share_handovers`](../../../crates/server/src/runtime/rounds.rs) gives them to the replica after a second, accused or not.
[An earlier fix](moved-peer-accuses.md#what-was-tried-or-ruled-out) was withdrawn for that reason. The simulator never sends that event, and no test of real processes is known to cover this case.

## Fix

None yet. The simulator should pass on handovers as the links do, to any replica that has lacked them for a second while it is in touch with a peer that has them.
That also puts the entry of an accused replica into an epoch under the oracles. It redraws the seeds in which a replica lags by an epoch, so it needs a new sweep.

In a trial, the simulator gave a peer's handovers to any replica in doubt that lacked them, once all had been healed. The seed then passed: replica 0 installed a snapshot, entered epoch 7, and was trusted by a barrier after 2.7 s.
No other seed was run with that change.

## Test

`every_seed_that_is_known_to_fail_still_does`, with seeds 42 and 82. Seed 322 fails at `59f1f8d7`. In both new traces replica 4 is accused after a restore, and gets only handovers to the end.
