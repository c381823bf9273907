# Four scenarios of links failed on some seeds

**Status:** fixed.

## How it showed

The scenarios ran on other seeds at `5b39229f8`. CI then ran all of 1 to 20. All had passed before the work on [thin links](../../decisions/thin-links.md).

| Test | Seed | Figure | Limit |
|---|---|---|---|
| `spread::a_replica_that_catches_up_at_a_million_keeps_the_others_within_their_target` | 1, 13 | the replica does not serve after 6 s | it serves |
| `fitness::three_slow_replicas_give_way_one_after_another` | 18 | the third slow replica still leads after 15 s in office | a fast one leads |
| `fitness::an_overload_of_all_links_moves_the_lead_once_at_most` | 8, 9, 12, 13, 14, 16 | 2 terms begin | 1 |
| `fitness::a_leader_with_a_slow_uplink_gives_way` | 8 | 1 term begins in the 20 s after it gave way | 0 |

## Causes and fixes

We printed every replica's heartbeats and votes.

| Scenario | Cause | Fix |
|---|---|---|
| Catching up | A replica that returns from an outage lacks blocks, and its peers' links to it are still closed. It took that for a thin link, and again when it rejoined Raft. | It gives no verdict until it has been abreast once. |
| An overload of all links | Followers gave their pre-votes the moment that the leader said it had stepped down, while its last blocks were still on their way. Each then held a longer log than the others' pre-votes showed, and took itself for the best candidate. Up to four stood at once. | That shortcut is removed. Followers wait until the blocks have stopped, as in 0.4.0. |
| A slow uplink | The election ranked candidates by a map that included the unfit leader, whose round trips showed only its queue. Three stood, a far one won the next term, and it later moved the lead. | Candidates are ranked without the unfit, as a planned move's already were. |
| Three slow replicas, seed 18 | The fast followers kept dropping into catching up. Two of the three that remained were slow, so all links seemed full, which excused the leader. | All live peers' links count. |
| The same on seed 20, after those fixes | A fast leader handed the lead to a better placed replica whose link had just been full at a tenth of what the leader sent. | No planned move goes to a replica whose link has lately been full at under a third of that. |

An election after a leader has stepped down now begins about one heartbeat and its margin later, or some 60 ms. A replica whose link becomes thin while it is away is judged only once it has caught up, and does not serve until then anyway.

## What failed

A returning replica still gets almost no block for 1.5 s if it was cut off while an append lacked a piece. The leader drops its requests, since the appends that it sends again take all the room on that link.
[A leader that keeps them until there is room](../../../experiments/owed-pieces.patch) had it serving after 1.6 s on the odd seeds, against up to 5.9. But the pieces are not paced, so the others waited up to 165 ms, where 150 are allowed.
And on the even seeds the replica then stayed in Raft, which sends a backlog at 300 blocks a second of the 500 that are cut, and so began to pull 1 to 2 s later. Nine of 21 seeds failed, and we dropped it.

So the scenario has little margin: on five seeds the replica serves only after 5.8 or 5.9 s of its 6.

## Test

The four scenarios, on seeds 0 to 20.
