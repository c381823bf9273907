# H1: A leader whose large packets were lost stayed in office for ever

## How it showed

The leader's site dropped packets of over 1,400 bytes, in one direction or both. Nothing settled, and the six sound replicas never elected another.

## Cause

Heartbeats are small and have a connection of their own. A leader gave up only if some replica was absent, and none was.

## Fix

A leader steps down when one of these has held for 5 s:

- No further block has reached a majority, although that majority follows it, and has nothing that waits for a certificate.
- It has room, and more than half of its followers say that their batches have gone unacknowledged for 2 s.

A slow link looks the same as a black hole. So each replica's heartbeats say how often it has given up for this reason in the last half hour, and a leader's wait doubles
with each such time, up to about 20 minutes. For that half hour the replica also ranks last among the successors, so placement does not bring the lead back to it.

This changes only when a leader steps down, and who is preferred. The model checker already lets any replica stand at any time.

## Test

Among the scenarios, in `failover`: `a_leader_whose_blocks_do_not_arrive_makes_way_and_does_not_come_back`,
`a_leader_that_the_gateways_batches_do_not_reach_makes_way_but_not_for_one_gateway` and `blocks_that_are_slow_to_reach_every_site_settle_in_the_end`.

## Cost

Heartbeats have two more bytes. After such a fault the leader is not at its best place for half an hour, and a fault that lasts costs another stall of 5 s in each half hour.
On links where one block takes over 5 s, there are a few needless elections.

## Review

If members used only three gateways, the idle ones outvoted them, and the leader stayed. Two gateways are now enough, unless the leader before did not hear them either. So two that
are at fault themselves cost one needless election (`two_gateways_are_enough_to_unseat_a_leader_that_they_do_not_reach_but_only_one_leader`).

One gateway alone never unseated a leader, so members who could use no other waited for ever. Now it does after four times the wait, which is about 22 s, unless a message of more than one
packet comes from another gateway meanwhile (`one_gateway_unseats_a_leader_that_no_large_message_reaches_in_the_end`). A gateway that is at fault itself so costs one needless election, unless others send large batches.

A leader that had batches and no block in flight, but cut none, stayed too. It now steps down after the same wait as one whose blocks do not arrive (`a_leader_that_cuts_no_block_makes_way`).

## Found by the harder simulator

A leader that had stepped down was elected again at once if no other replica was ready, and then waited twice as long (`size-limit`, seed 693). It now waits 2 s more before it stands,
in which another can catch up or [copy its log](bug-H4-no-leader-with-one-link-down.md). For half an hour, an election that only it can win takes that much longer. The test is
`a_leader_that_stepped_down_because_its_blocks_do_not_arrive_lets_another_stand_first`.

If such a leader also failed to reach some replica, it gave up after 2 s without finality, which did not count as being blocked, and it was elected again for ever (3 of 1,500 seeds). Any leader that has
stood aside in the last 15 s now waits those 2 s too (`a_leader_that_stepped_down_because_nothing_became_final_lets_another_stand_first`).

## Still open

With three replicas down, every block must reach all four that are left. If large packets do not pass to or from one of those, nothing settles, whoever leads. A fix would have to find the path's
packet size and keep to it, which was not attempted. `four_settle_although_large_packets_do_not_reach_one_of_them` is expected to fail.

A leader also stays if single blocks trickle through to a majority, since each counts as progress, although its backlog grows. About one `size-limit` seed in a thousand fails so. A limit on the age of
the backlog would end that, but would also unseat leaders on links that are slow at every site, and was not attempted. `a_leader_whose_blocks_only_trickle_through_makes_way` is expected to fail.

The 22 s that a single gateway waits are over the promise of 15. A shorter wait would let a gateway that is at fault itself unseat a sound leader sooner, which an older test forbids.
`one_gateway_unseats_a_leader_that_no_large_message_reaches_within_15_s` is expected to fail.
