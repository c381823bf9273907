# E2: A leader sent its backlog again without bound

**Status:** fixed.

## How it showed

In seeds 147 and 876 of the simulator's `size-limit` family, one block did not reach a follower while later ones did. The messages between the two doubled every 10 ms, until the run was ended.

## Cause

The follower rejected the later blocks, the leader sent an empty probe, and it answered the probe's reply with its whole backlog. That went round once in each round trip. Each heartbeat and each
duplicated message began one more such loop, and none ended. The link windows of [H7](H7-full-links.md) did not end them, since all but the one block arrived.

## Fix

The reply to an empty probe starts a follower's stream again at most once in each heartbeat.

## Test

`a_block_that_does_not_arrive_has_the_later_ones_sent_again_once_a_heartbeat_at_most` in `crates/replica/src/recovery/tests/replicas.rs`.

## Cost

A follower that loses two blocks within one heartbeat, and then the probe for the second, may wait 30 ms longer for it.
