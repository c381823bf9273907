# In a fast drain, one late copy left a follower behind

**Status:** partly fixed. A drain can still leave a follower behind.

## How it showed

A blackout on separate machines found it. The backlog drained at up to 550,000 operations a second, and two followers fell into catching up. One had given up 38 MB of appends in the second before.

## Cause

This is from that counter and the code. A follower waits 250 ms for a late copy, and the appends behind it have 32 MiB of room. At 130 MB a second that room is full before it has asked.
The appends that it then drops must come again from the leader, which keeps only half a second of such a load.

## Fix

It asks as soon as 8 MiB have queued behind the append. In [a repeat of the blackout](../../measurements/one-machine-fails-on-seven.md) two followers still fell behind. One had given up no append. The other, whose host withheld 2.4 cores, had given up 93 MB, and we did not trace why.

A leader drops a request for over 16 KiB of pieces while that link has no room, which is likely in a drain. [Keeping such requests](scenarios-of-links-that-fail.md#what-failed) delayed the other members, and was dropped.
[A simulated drain](../../decisions/majority-pace.md#a-spare-under-a-load-that-only-four-can-carry) did not show the failure, so it has no expected failure.

## Test

`a_follower_asks_for_a_copy_while_it_has_room_for_the_appends_of_a_round_trip`.
