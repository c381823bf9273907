# Why we kept a leader

**Status:** current.

**Summary:** A leader, with votes sent to all. Having none would gain 9 ms at one site, and stall on the loss of any replica.

**The problem.** On the reference network the design's floor at the worst site is 115 ms, and no protocol can beat
106 ms. Is the gap worth another protocol?

Floors in ms for each site, computed from the one-way delays:

| | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| Leader at site 3, votes to all | 103 | 82 | 85 | 54 | 93 | 87 | **115** |
| Leader at site 2 | 103 | 74 | 66 | 85 | 104 | 87 | **117** |
| No leader: every gateway sends to all, ordered by timestamp | 92 | 80 | 90 | 90 | 103 | 91 | **106** |
| A round trip to the nearest majority | 84 | 54 | 66 | 54 | 68 | 74 | **106** |

Ordering by timestamp (as in Clock-RSM or Mencius) does reach 106 ms at the worst site. A replica can execute up to time
*t* only when it has heard from **every** gateway up to *t*. So each wait includes the worst clock error and the worst
delay of all seven senders, which is what a p99 is made of, and the loss of *any* replica stalls everybody until the rest
agree to skip it, where now only the leader's does. It would gain at most 9 ms (8%) at one site and lose 36 at another.
We did not build it.

The table shows something else that mattered more: sites 2 and 3 are only 2 ms apart as leaders. Placement has to
resolve 2 ms on a quiet network and still not flap under 10 ms of jitter; see [elections](elections.md).
