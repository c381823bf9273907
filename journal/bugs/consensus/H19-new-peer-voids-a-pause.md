# H19: A peer that the leader had never heard made it forget a pause

**Status:** fixed.

In `long-pause` seed 1004016 a block counted 82 ms less than its leader knew to have passed. Holds were late by as much, and could have been late by the whole pause of 12 s.

After a pause, a replica believes its monotonic clock only if its peers' clocks have advanced as far. The first peer to answer was one that it had no earlier reading of, and that counted as a contradiction.
Such a peer now abstains for a second, if enough others could bear the pause out. If those stay silent, the time is still forgotten, since a hold must never end early. [The guarantees](../../../docs/guarantees.md) now say so. The simulator does not excuse it.

The test is `a_new_peer_voids_a_pause_only_if_no_earlier_one_speaks_within_a_second`.
