# A replica with a thin link led and served for seconds

**Status:** fixed. Single runs still miss the targets by up to a half.

## How it showed

Runs on separate machines at the daily peak found it. A leader with 100 or 200 Mbit/s cost members 5 to 22 s, and a follower with 100 Mbit/s 1.8 s.

## Cause

The leader waited until the gateways had complained for 2 s, and a follower until it was half a second behind. The link's losses also put parity on every path of the cluster, and [the drain was throttled](short-queue-throttles-a-gateway.md).

## Fix

A replica learns from its peers' heartbeats that its link alone has a queue. Parity goes only on that replica's paths. [The decision](../../decisions/thin-links.md) has the figures.

## Test

The scenarios `nobody_waits_2_s_for_a_leader_whose_link_becomes_thin` and `nobody_waits_600_ms_for_a_follower_whose_link_becomes_thin`, and `one_replica_that_loses_packets_puts_no_parity_on_the_path_between_the_others`.
