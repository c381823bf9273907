# A lost gateway's members waited over a second at their spare

**Status:** fixed. On cores that are full the wait is still 0.7 to 1.0 s, so the target of 600 ms has not been shown.

## How it showed

In the benchmark, the gateway of 1,400 of 10,000 members was killed at 200,000 signed operations a second. The longest wait was 1.0 to 3.2 s, against a target of 600 ms.

## Cause

Four things held up the members who had just come, and the largest most of all.

- The spare wrote the news of the loss to 8,500 streams, in the same queue as the answers.
- A connection had one piece of work done in each round of its lane, and a stream was not read while a longer send interval waited to be told.
- Every gateway shortened its send interval, from 52 ms to 8 at the spare.
- The resolver read the same 25 blocks again for each member, and gave the largest member one turn beside 400 others.

## Fix

[A gateway in a crowd](../../decisions/a-gateway-in-a-crowd.md) has each change and what it gave.

## Test

`a_crowd_is_told_at_once_only_of_its_own_gateway_and_of_this_one` and the tests of `lane/queue.rs` in `crates/edge`, `a_crowds_interval_stays_when_another_gateway_is_lost` in `crates/admission`, and `members_that_come_together_share_the_reads_of_a_block` in `crates/node`.

## Cost

In a crowd, a member hears up to two seconds later of a replica that its last batches did not pass. While a replica is down, the members that come from its site wait up to 45 ms longer for a near gateway's interval.
