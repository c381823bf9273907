# A link kept small TCP segments for good

**Status:** fixed.

## How it showed

Runs on separate machines found it. Mere congestion broke links, which were reopened with segments of 1,200 bytes, and after a second break with 536. The latter nearly triples the packets.

## Cause

A break looks like [a path that drops large packets](../consensus/H1-leader-behind-a-black-hole.md), and nothing tried full segments again while the link lasted.

## Fix

After a minute the replica dials again with full segments, and the new link replaces the old one. If the path still drops them, the next trials come after 8 minutes and then hourly. Each then stalls that link for 2 to 4 s, unless its handshake fails first.
The lane of heartbeats keeps its limit, which costs it nothing.

We considered telling congestion from such a path by the datagrams' losses, but a narrow path loses those too.

## Test

`a_link_with_small_segments_is_replaced_by_one_with_full_ones`. No test waits for a trial behind a real black hole.
