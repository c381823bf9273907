# H11: A leader that woke from a pause said that it served

**Status:** open in part. The bug is fixed, but under bounds that no real replica has, a backlog drains slowly.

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

## Overloads that drained late

Seeds 302, 953, 1186, 1280 and 1302 all have gateways on which a message costs three times the usual. A gateway worked out its send interval from the requests that it had read, and
these could not read enough to reach the threshold. So they asked for no interval, and thousands of tiny messages piled up unread. A client that then moved left those behind, to be ordered
and looked up one by one.

Now the interval is no less than the time by which most members' keep-alives are late. At first a lone member counted as most, so that one late keep-alive made a test of a single stream fail on a busy machine. The tests are `every_overload_drains_in_time_and_with_little_waste` and
`a_gateway_that_is_late_for_most_members_asks_for_a_pause_but_not_for_one_member`. All 33 seeds below 1,600 that combine such gateways, two cores, 900 flooding members and a fault pass. The other
seeds were not all run again. The cost is that a gateway which has stalled may ask for up to 30 ms until its next review, 50 ms later.

## A millisecond over the limit with three replicas down

The gateways that were left had a few dozen busy members each, and asked them for about twice the interval that would have kept them within the free rate of messages. A gateway now asks for no more than that
takes, down to half of what it asked before. `with_any_replicas_down_the_worst_site_is_within_10_ms_of_its_floor` passes, and its worst set went from 11.3 to 9.0 ms. Such a gateway reads up to
twice as many messages as before.

## Still open

`no_client_starves_under_tiny_bounds` is still expected to fail. The scenarios of seeds 6017924 and 6029662 now pass with 500 dice each. That of 6069132 failed with 11 of 150, always at the
simulator's deadline of 30 s, and never for going 15 s without progress. In it the nemesis repeats a plot that gives one client 40 to 80 more batches each time, however many it has open. That leaves
it with up to 2,300, and the gateways have 2 KiB, of which a member may take half: about six batches. In the four runs that were traced, the cluster answered a steady 80 to 110 batches a second almost to the end. Over 300 dice
the time grew with the backlog, at 7 to 26 ms for each batch, and the longest of those that were listed took 45 s.

So the client is served all along, as fast as the gateways' bound allows. To meet the deadline, a member would have to get more memory than it leaves free, which protects the other members. We kept that rule, and
the deadline too. A real gateway has 32 MiB.

We then tried giving that rule up, on the scenario of 6069132 with 300 dice. As it is, 33 runs failed. With two thirds of a gateway's memory for one member, 3 failed. None failed only when a member could take all of it, and so
shut out every other. Both changes were undone. About half of the failures miss the deadline by a few batches. In the two that were traced, the same client's newer batches kept its share full, and its old ones,
each tried about every 1.3 s, were refused by chance.

Seed 35015605 is worse, and `a_backlog_behind_tiny_gateways_and_a_narrow_window_drains_in_time` expects its scenario to fail. One client has some 2,900 batches open when four of seven replicas are healed.
Those are up to 80 ms apart, and the window holds 1 KiB. They answer a steady 83 batches a second, and 1,295 are left at the deadline. We tried these changes, and undid them all.

| Change to the gateway | Runs that fail, of 40 in the scenario of 35015605 | Of 100 in that of 6069132 |
|---|---|---|
| None | 39 | 10 |
| A member may take seven eighths of the memory | 37 | 0 |
| A member may take all of it | 33 | 0 |
| A batch is charged 64 bytes for its bookkeeping, and not 128 | 37 | 1 |
| It is charged nothing for that | 39 | 0 |
| It is charged nothing, and a member may take all | 39 | 0 |

So no way of sharing a gateway's memory cures this scenario. The next bound is probably the window, which we did not trace. The changes help in the other scenario, but only by protecting members less from each other,
or by counting less memory than a batch takes.

## Seen again

When the simulator gained payments with ids, fault seed 259 failed in this way at `ac8456ee`, the only one of 2,000. One healed gateway was cut off from the leader. The other had 2 KiB, and answered 2,273
retries with `over_bound`. Member 1's single batches were refused for load at both for 30 s. `Member::decide` kept room for a stream's waiting batches, and none for a single batch.
So a stream that always had a batch waiting shut out its member's single batches, at a gateway of any size.

This part is fixed. If a single batch is refused while a stream waits, and none gets in for a second, then single batches get a turn of one second. In it they pass the queue, and the member's streams get half
of its room, which is still their whole credit. The test is `a_stream_that_always_waits_and_a_caller_of_single_batches_take_turns`. Seed 259 had been redrawn by then, so it could not confirm the fix.
A place in the queue for a refused batch was not built: its caller may never come back, and the streams would stand still meanwhile.

## When the two expected failures passed

Both tests stopped failing, and the first guess was the simulator's new offers. The cause was one more draw in `draw_tuning`, for the relaxed interval. It shifted every later draw, so the seeds that tests name
stood for other scenarios. That also held for the two tests of fixed bugs beside them, which went on passing. The interval now has dice of its own.
