# H11: A leader that woke from a pause said that it served

## How it showed

In the overloads of seeds 605, 1531 and 1539 the leader is paused for nearly two seconds. It woke and said that it served, although it was far behind, and latency stayed high.

## Cause

A replica serves while it has made final all that was certified half a second ago. It takes the moment at which it learns of a certificate for the moment at which that was made, which
is wrong after a pause. That record is cleared when the replica has had no leader for a second, but this one heard of the new leader before it looked.

## Fix

The record is also cleared when the heartbeat's timer is half a second late. The replica then serves only once it has caught up with what a majority says.

## Test

`failover::a_leader_that_wakes_does_not_say_that_it_serves_while_it_is_behind` among the scenarios, and the three seeds in `crates/sim/tests/known_seeds.rs`.

## Cost

None.

## Still open

The overloads that drain late or order much twice, such as seeds 302 and 953, still fail. The fault seeds in which a client starves under tiny bounds are not fixed. In one such run, blocks of 512 bytes
became final at a steady rate, but a request waited for over 15 s behind its own member's retries.
