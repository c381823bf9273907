# A follower that began to catch up with a backlog pulled the same blocks again and again

**Status:** fixed.

A timed scenario of a follower with three fifths of the others' speed found it. The follower was sent 1,338 MB of a log of 380 MB, a gigabyte of that in about a second, and its executor then stood idle.

A catch-up began to pull at the final height, although the log still held certified blocks that waited for execution. Whenever one of those became final, the catch-up forgot its open requests, and asked for up to 24 MB again.

It now begins above the highest block of its log that a certificate proves. The follower is sent 306 MB in the same time.
The test is `a_replica_that_is_left_behind_holds_little_is_sent_each_block_once_and_catches_up`. The defect was not looked for on real processes.
