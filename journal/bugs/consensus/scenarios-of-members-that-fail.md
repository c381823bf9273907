# Timed scenarios of members fail on some seeds

**Status:** open.

**Found by:** CI's sweep of the timed scenarios, on seeds 1 to 20.

**How it shows:** [`.ci/scenario-failures`](../../../.ci/scenario-failures) has each pair. All of them passed at b385fea5, before the work on speed, and the failures were found too late to sweep a fix. [Those of links](scenarios-of-links-that-fail.md) have their own page.

| Scenario | Figure | Limit |
|---|--:|--:|
| `members_stay_where_they_are_while_every_replica_is_starved` | 44 to 55 members move | 42 |
| `the_others_do_not_notice_how_many_members_flood` | 291 and 256 ms | 250 |

**Cause:** In the first, every move is away from the leader's gateway, for silence, at the first stalls. By calculation, a batch that arrives early in a stall of 90 ms is read at its end, and its keep-alive falls into the next stall, which makes over 170 ms.
Seven of the new rules of the client and the gateway were switched off one at a time. Only the probe for a lost packet changed the counts, and other seeds then failed. A gateway that answered the first read after a stall with a keep-alive should end it.

The second was not traced. [Real processes](../../measurements/speed-beside-0-4.md) are also slower beside a flood than before.

**Fix:** None yet.

**Test:** `.ci/scenario-seeds 1 20`, which demands that exactly the listed pairs fail.
