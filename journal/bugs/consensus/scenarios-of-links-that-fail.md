# Four scenarios of links fail on some seeds

**Status:** open. A patch for two of them has not landed, because no time was left to sweep the simulator again.

## How it showed

The scenarios ran on other seeds at `5b39229f8`. CI then ran all of 1 to 20. We did not run these seeds before the work on [thin links](../../decisions/thin-links.md), so any of the three `fitness` failures may be a regression.

| Test | Seed | Figure | Limit |
|---|---|---|---|
| `spread::a_replica_that_catches_up_at_a_million_keeps_the_others_within_their_target` | 1, 13 | the replica does not serve after 6 s | it serves |
| `fitness::three_slow_replicas_give_way_one_after_another` | 18 | the third slow replica still leads after 15 s in office | a fast one leads |
| `fitness::an_overload_of_all_links_moves_the_lead_once_at_most` | 8, 9, 12, 13, 14, 16 | 2 terms begin | 1 |
| `fitness::a_leader_with_a_slow_uplink_gives_way` | 8 | 1 term begins in the 20 s after it gave way | 0 |

## Cause

- **Catching up.** A replica that returns from an outage lacks blocks, and its peers' links to it are still closed. `link_health.rs` takes that for a thin link, which is false. It happens again when the replica has caught up and rejoins, and that verdict keeps it from serving. This is a regression of the work on thin links.
  The scenario also has little margin without it: the replica gets almost no block for 1.5 s after its return, and after it rejoins, 300 a second of the 500 that are cut. We did not trace why.
- **Three slow replicas.** The fast followers keep dropping into catching up. Two of the three that remain are the slow ones, so `are_all_links_full` excuses the leader.
- **An overload of all links.** The lead moves once, as allowed, but that takes two terms. The term between them elects nobody. There is no leader for 0.3 to 0.5 s. We did not trace why that election fails.
- **A slow uplink.** Not traced. It is the third setup, with packets and no configured link. The slow leader gives way after 5.0 s, within its 8.

## Fix

[`returning-replica.patch`](../../../experiments/returning-replica.patch) gives no verdict until a returning replica has been abreast once, and counts all live peers' links.
With it the first test passes on seeds 0, 1, 3 and 5, on seed 1 by about 0.2 s, and the second on 0 and 18. The `fitness` and `thin_link` scenarios pass on seed 0. The last two tests still fail on the seeds above. It has had no sweep and no run on real processes.

## Test

The four scenarios, with `SCENARIO_SEED` set as in the table.
