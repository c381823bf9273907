# G1: After a network had flapped, there was no leader for up to 35 s

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-election.md) cut the network between replicas in memory again and again. Once it was whole, the election could take up to 35 s.

The time from the last outage to the next final block, as the 90th percentile and the maximum of 200 seeds. Outages lasted 1 to 2 s, with 40 to 440 ms between them.

| Replicas up | With the stretch | Without it | With the stretch added once |
|---|---|---|---|
| 7 of 7 | 11.9 s, 28.9 s | 0.9 s, 2.2 s | 3.5 s, 5.2 s |
| 4 of 7 | 25.1 s, 33.9 s | 1.3 s, 9.5 s | 7.5 s, 12.9 s |
| 3 of 3 | 19.8 s, 34.8 s | 0.9 s, 4.1 s | 3.6 s, 6.2 s |

## Cause

The fix for [T4](../tests/T4-starved-tests.md) stretches the timeouts while peers keep falling silent. Short outages counted as such silences, so the stretch reached 3 s. `await_outcome` multiplied that by up to eight, and kept the result.
A ballot is sent once, so if it was lost, everybody waited that long.

## Fix

The stretch is added to the wait for an election's outcome once, and only while it applies.

## Test

`a_network_that_has_stopped_flapping_soon_has_a_leader` and `a_network_that_has_flapped_leaves_no_long_wait_for_an_election`, in `crates/replica/src/recovery/tests`.

## Cost

After such flapping, an election still takes longer than it did without the stretch: see the last column above.
