# Full gateways refused one batch again and again while newer ones passed

**Status:** fixed.

## How it showed

In [fault seed 10809](../../reviews/changed-tests/seed-10809.md), one batch was refused for load 16 times in 23 s, while its member's other batches settled.

## Cause

A batch outside a stream cannot wait for room. It got in only if it happened to arrive when there was some, and the gateway did not know that it had come before.

## Fix

A gateway remembers the last 64 batches that it refused a member for load, by their client and last number. One that returns a second or more later may pass the member's limits on load, if the gateway serves and has any memory free.
Only one batch of a member does so at a time. Keeping room for a refused batch would hold up the others, since its caller may never return.

The first form also let batches overdraw during an outage, which `an_outage_does_not_let_light_members_pile_up_without_bound` caught.

## Test

`a_refused_batch_that_returns_gets_in_although_newer_ones_keep_the_room_full`. Seed 10809 passes too, but that proves little, since the change moves it.

## Cost

A member may hold one batch more than before. A member with far more than 64 refused batches gains nothing, so [a backlog of thousands](H11-leader-wakes-and-serves.md#still-open) still drains slowly behind tiny gateways.
