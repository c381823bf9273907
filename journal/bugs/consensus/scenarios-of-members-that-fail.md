# Timed scenarios of members failed on some seeds

**Status:** fixed.

**Found by:** CI's sweep of the timed scenarios, on seeds 1 to 20.

**How it showed:** These had passed at b385fea5, before the work on speed. [Those of links](scenarios-of-links-that-fail.md) have their own page.

| Scenario | Seeds | Figure | Limit | Now, on seeds 0 to 20 |
|---|---|--:|--:|--:|
| `members_stay_where_they_are_while_every_replica_is_starved` | 1, 7, 10, 14 | 44 to 55 members move | 42 | none |
| `the_others_do_not_notice_how_many_members_flood` | 8, 20 | 291 and 256 ms | 250 | 171 to 220 |

**Cause of the first:** A round trip is the least of 64 samples. After 6.4 s of starvation every sample included the replicas' stalls, so each hop seemed to take a stall. The gateways then told their members that the leader's was far quicker, and the other sites' members went there.
It could not serve them all in a tenth of its time, and they left it for silence.

**Our wrong guess:** We had calculated that a keep-alive fell into the next stall, and meant to send one after each stall. A trace showed no departure in the first six seconds.

**Cause of the second:** The [new pace](../../decisions/majority-pace.md) waited early only for a gateway that brings most of a flood. With twenty flooders none does. The slowest gateway was waited for only once it was 200 ms behind, and stayed there, and so did its other members.

**Fix:** A replica does not revise the gateways' latencies just after a stall of its own. And every gateway with batches in a flood's queue is waited for from 50 ms, if it has four fifths of the majority's pace.
That slows a flood to such a gateway's pace, and never the load that was being carried.

**Test:** The two scenarios on those seeds, and `one_of_a_floods_several_gateways_is_waited_for_before_its_members_are_late_unless_it_is_slow`.
