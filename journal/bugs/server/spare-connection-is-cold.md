# A large member waits over a second on its spare connection

**Status:** open.

## How it showed

A run at the daily peak on separate machines found it. The largest member waited 1.0 to 1.3 s when its gateway was lost, and smaller ones 430 to 480 ms. The lab's default proxy has no TCP windows, and hides it.

## Cause

The spare connection has carried only pings, so the replica's receive window stays at 62 to 93 KB for about nine round trips. Only the peer port calls `tcp::widen`.
With the replicas' default `tcp_rmem` at 4 MiB, the same fault cost 587 ms, in one run.

## Fix

None yet. The client port should widen a connection once it has shown a good key, within the budget for socket buffers. A busy client should keep its spare warm.

## Test

[`large_member_waits_a_second_on_its_cold_spare`](../../../check/cases/large_member_waits_a_second_on_its_cold_spare.py) is expected to fail. It reads the window, and does not time the wait.
