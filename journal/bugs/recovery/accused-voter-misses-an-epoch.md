# An accused voter that had missed an epoch never came back

**Status:** fixed.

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

Seeds 762, 1002, 1102 and 1402 of a later sweep have the same cause. In 1402 the epoch closes a second after the voter's links have come up, so no handshake need follow.

## Fix

A voter whose doubt has lasted for a second takes its peers' handovers, as a server already took those of its links. It stays accused, does not call itself serving, and is not told whom the closing block has named.
In the new epoch its heartbeats are answered again, so it is acquitted or gives up its boot marker by the usual rule.

The first plan was to have the simulator pass on handovers as the links do, and in a trial seed 322 then passed. But that leaves the way out to a handshake, and to code that no oracle watches.

## Test

`an_accused_voter_takes_a_handover_once_its_doubt_has_lasted_and_stays_accused`. The four seeds pass too.
