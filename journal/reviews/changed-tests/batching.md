# Tests changed for the relaxed interval and for coalesced votes

Both are in `crates/sim/tests/scenarios/main.rs`.

## `a_deposed_leader_rolls_back_and_its_clients_are_answered`

It demands that exactly 101 blocks are rolled back after 200 ms, which is one in every 2 ms. The default is now 4 ms while every replica is up.
The test sets the interval to 2 ms, and its assertions are unchanged.

## `a_voter_that_missed_the_last_blocks_does_not_delay_a_bare_majority`

It cuts off the leader and two followers, once with a fourth replica abreast and once with that replica 10 ms behind, and demands that the second takes at most 20 ms longer.
It compared the longest gaps between answers. On seed 0:

| | Abreast | Behind |
|---|---|---|
| Before | 254 ms | 254 ms |
| With blocks of 4 ms | 256 | 256 |
| With coalesced votes too | **229** | 256 |

So it failed because the first run's gap had become shorter. Our reading is that the votes which the lost replicas were holding are replaced by those of farther replicas, so that the last
answers of the old term come later, and the gap begins later.

The test now compares the longest latency of the transfers that are sent from the fault on, which is the time until service resumes. The limits of 20 and 700 ms are the same,
and the limit of 700 ms on the gap now applies to both runs.

## A second engineer's verdict

**The first was as strict, but no longer ran the defaults.** It now runs both intervals, and demands exactly 101 and 51 blocks.

**The second is accepted.** On the seeds 0 to 20 the two gaps differ by anything from -33 to +30 ms, while the time until service resumes is the same to the microsecond in both runs of every seed.
So the gaps end together, and only their beginnings move. A voter that delayed the majority would move the end, which the new figure measures alone.
The limit of 700 ms is also stricter, since that figure is over 80 ms longer than the gap.
