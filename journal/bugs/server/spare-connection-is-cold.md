# A large member waits over a second on its spare connection

**Status:** fixed.

## How it showed

A run at the daily peak on separate machines found it. The largest member waited 1.0 to 1.3 s when its gateway was lost, and smaller ones 430 to 480 ms. The lab's default proxy has no TCP windows, and hides it.

## Cause

The spare connection has carried only pings, so the replica's receive window stays at 62 to 93 KB for about nine round trips. Only the peer port calls `tcp::widen`.
With the replicas' default `tcp_rmem` at 4 MiB, the same fault cost 587 ms, in one run.

## Fix

With packets of 1,500 bytes the receive window was the least of four causes, and widening it gained nothing by itself. The backlog went as one message, during which the spare owed no keep-alive, so the member moved again. The sender's slow start and the feed's place behind the backlog were the others.
[The decision](../../decisions/warm-spares.md) has each change and what it gained.

## Test

[`large_member_waits_a_second_on_its_cold_spare`](../../../check/cases/large_member_waits_a_second_on_its_cold_spare.py) holds. It reads the window, and does not time the wait.
`a_backlog_reaches_the_spare_in_order_in_few_messages_that_fit_slow_start`, `only_a_busy_client_pads_pings_to_its_spare_and_each_fits_the_window_of_the_last` and `a_far_gateway_is_given_the_round_trips_that_a_first_large_message_needs` hold the client's side.
