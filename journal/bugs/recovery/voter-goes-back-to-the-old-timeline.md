# A voter goes back to the old timeline during a recovery

**Status:** open. It has shown only in the simulator, and is only partly traced.

**Found by:** a sweep of the family `epochs`, seeds 360 to 1,559.

**How it shows:** `kestrel-lab sim --hardship epochs --from 801 --seeds 1` ends with "the term of 0 fell". At b385fea5 that seed takes another course, and passes.

**Cause:** Replica 0 is given the order of a recovery, and enters its timeline. It then learns from its peers' handovers that its epoch has closed. On a heartbeat of replica 1, which is still in the old timeline, it enters that one again.
Seed 500,091 once showed the same for a blank disk between epochs, so that fix is probably incomplete. Whether a payment can be lost this way is not known, since the run ends at the first violation.

Seeds 1002, 1102 and 1402 of the same sweep make no progress, and were not traced.

**Fix:** None yet.

**Test:** `every_seed_that_is_known_to_fail_still_does`
