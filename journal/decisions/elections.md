# Elections and the leader's place

**Status:** replaced by [the election in two hops](succession.md).

**Summary:** Our own timers, ranked by where the leader is best placed. Parcels travel with the vote.

This is the first design. [The election has since been replaced](succession.md), and placement changed.

**The problem.** When the leader fails, every site goes without answers for an election timeout, two round trips of
voting, and then the time it takes to get transfers to the new leader and through it. The target for that stall is
550 ms, and the bare trial of raft-rs took 510 ms without executing anything.

Figures are the longest time that any site goes without an answer, in virtual time on the reference network
(`cargo test -p kestrel-replica --test scenarios -- --nocapture`), with each measure taken out in turn. Real
processes are in [performance](../../docs/performance.md).

| | Leader cut off | Planned handover |
|---|---|---|
| Gateways wait for the new leader's first message; the leader probes each follower | 426 ms | 183 ms |
| Parcels travel with the vote | 408 | 173 |
| The new leader assumes that its followers' logs match | 426 | 183 |
| **Both** | **358** | **117** |

Neither is worth much alone, because each hides behind the other's round trip.

**raft-rs is never ticked.** Its timeouts are fixed when it starts, and the design wants them ranked by placement, which
changes whenever a replica dies. Its quorum check also runs at the election timeout, 150 ms, which is shorter than the
longest round trip (160 ms): with three replicas down, a sound leader could step down. So `elect.rs` keeps the timers and
calls `campaign` and `ping` itself. That also takes its random number generator out of play. Ranking by id instead of by
placement costs a second change of leader in the same scenario.

**Ranking alone is not enough.** Two replicas whose maps disagree, or whose ranks are closer in time than they are in
distance, stand at once; with fixed timers the simulator saw them split the vote in every term, for ever. So a
pre-candidate withdraws for a better one, and one that has lost waits up to 300 ms more, drawn from its incarnation.
The first round after a leader's loss has no random wait.

**Handover does not wait.** raft-rs's own transfer stops proposals, waits a round trip for the successor to acknowledge
the last entry, and only then tells it to stand. Links keep order, so we send the order to stand right behind the last
block. If it overtakes the block, the successor loses an ordinary election, which is safe.

**Placement.** Every pulse carries the sender's least recent round trip to each peer, so each replica can compute the
three-hop floor of every site under every leader. Members at a dead site count, through their nearest live replica. A
leader hands over when another's worst site has been better for 600 ms by more than 0.8 ms plus twice the distance from
a link's least round trip to its lower quartile. On a quiet network that margin is below the 2 ms between sites 2 and 3;
under jitter it grows with the jitter. A fixed margin cannot do both.

**A small gain waits longer.** While a replica caught up from far behind, the worst site's p99 was 218 ms against 164 before. We
suspected its members of returning too early, and the snapshot of loading its sources. A timeline by site (20,000 blocks, on a
shared machine) showed neither. Its members stayed away throughout, and the fetch and the pulls added 2 to 8 ms to the median. The p99 came from one moment:
0.6 s after replica 1 was back, the lead returned from site 2 to site 3, and 100 ms of transfers waited 35 to 55 ms longer at the median and up to 120.
It had left for the same gain, 2 ms, when replica 1 died. Under load a leader now stays until staying has cost as much as a move does:
(100 ms)² over the gain, so 5 s for 2 ms, and the old 600 ms from 17 ms up or when the cluster is idle. A replica that is away for under 5 s
now moves the lead not at all. After a longer absence the lead still returns, at the same price, but when that site's members are home again.

**A slow leader** is one whose lag (the oldest block not executed, the oldest write not synced, or the lateness of its own
timer) is over 30 ms and four times the median replica's. Comparing with the median matters: under overload everybody
lags, and moving the leader would only add stalls. It stays out for 15 s, since it may be slow only while it leads.

The 15 s used to begin with the first sign of slowness, which also satisfied the 600 ms of patience. So one fsync of 300 ms
cost the best site the lead for 15 s, and on a busy machine a rolling restart went through the leaders 3, 2, 5, 4, 1, 2, 1, 3.
Now the leader must stay slow for a second, and only the handover starts the 15 s.

That left 3, 2, 5, 1, 2, 3, 4, 3: each absence of a second made another site the best, and the lead followed. A leader now
waits 5 s before it moves on account of a replica that said it was stopping.

**When everybody lags**, a silent leader is more likely starved than dead. The election timeout grows by three times the lesser
of a replica's own lag and the median one: about a millisecond on a quiet cluster, and 270 ms at most.

**A member whose own site is dead** goes to the nearest replica. With 1, 2 and 3 down its floor is then 227 ms, where the
replica with the least total wait would give 180. That needs gateways to tell clients their floors, and is not built.

## Taking office

Three things that [real TCP](tcp.md) showed, each now a scenario.

**A leader that is cut off leaves its far followers short**, by the blocks that were on their way. The new leader assumed that they matched,
sent them the whole backlog, and heard it all rejected: two more round trips, and with a bare majority nobody else can stand in. The stall was
968 ms in virtual time. Now it starts each at the final height in its last pulse, which after the silence is nearly the end of its log: 647 ms,
the same as with none short. After a handover the pulses are stale and the logs do match, so there it still assumes.

**Word to take over can come too late.** It goes behind the blocks, and on one narrow link took 630 ms. The leader had given up after 300 and cut more,
so the candidate could only unseat it: a stall of a second. A leader now hands over only if the successor's pulse shows little on its way.

**Three replicas that return together do not catch up together.** The lead went 0, 5, 1, 4, 3 in four seconds. A replica that is catching up,
or still sluggish from it, now counts as one that is restarting, for which the leader waits up to 5 s. It then went 0, 3.
