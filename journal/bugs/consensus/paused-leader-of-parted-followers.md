# A paused leader whose followers could not reach each other backdated a payment

**Status:** fixed.

## How it showed

An independent test of the fixes to time cut the link between two followers, and paused their leader's machine for 20 s.

## Cause

The leader counts the followers that it hears, and does not ask whether they could elect another.

## Fix

The followers' heartbeats say whom they reach. Once none of them has reached a majority without the leader for 2 s, the batches of the leader's own gateway [wait for a later heartbeat's answers](paused-leader-backdates-a-payment.md).
Full links shorten those lists for a moment, which is why a shorter time does not count. No message has changed.

## Test

`check/cases/paused_leader_of_parted_followers_backdates_a_payment.py`.

## Cost

While the followers are parted, a payment through the leader's gateway takes a round trip longer, as it does in a bare majority.
Followers that part during the pause, or up to 2 s before, are not covered, just like voters that fail then.
