# H17: The pace of a backlog kept followers from new blocks long after they had caught up

**Status:** fixed.

## How it showed

In simulator seed 7722 at `14e4468f`, three followers got no block from the leader for over 20 s. Each was left behind every 0.6 s, and pulled a few blocks from its peers.
Their gateways were late, and kept testing the leader with barriers, so the histories were never complete at the same moment. Payments went on.

## Cause

A leader paces the final blocks that it sends to followers who missed them, with one budget for all of them. The debt had no bound, and it held back new blocks too.
The seed's links were assumed to carry 10 kB a second, so a few appends ran up that debt, and it outlived the backlog. By arithmetic, three full appends on a link of 1 Mbit/s would take nearly 2 s.

## Fix

The debt is at most 400 ms, which is less than a follower waits before it pulls. The pace can therefore allow each follower one append in that time. The link's window still applies.

## Test

`a_backlog_keeps_no_follower_from_new_blocks_for_long_enough_to_leave_it_behind`, in `crates/replica/src/uplink.rs`.

## A second form

In seed 1001611 two followers were fed 13 small blocks a second at that pace, and were still hundreds of blocks behind after 40 s. Their logs kept growing, so they never counted as left behind.
A follower that has lacked the same certified block for 5 s now pulls from its peers. The test is `a_follower_that_gets_only_a_trickle_of_blocks_pulls_the_rest`.
