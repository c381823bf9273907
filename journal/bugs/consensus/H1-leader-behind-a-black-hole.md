# H1: A leader whose large packets were lost stayed in office for ever

**Status:** stated limit. The bug is fixed for paths that pass packets of 576 bytes. Without those, no majority is connected.

The timers below have since been replaced by [one judgement](../../decisions/unfit-leaders.md). Their tests remain.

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
in which another can catch up or [copy its log](H4-no-leader-with-one-link-down.md). For half an hour, an election that only it can win takes that much longer. The test is
`a_leader_that_stepped_down_because_its_blocks_do_not_arrive_lets_another_stand_first`.

If such a leader also failed to reach some replica, it gave up after 2 s without finality, which did not count as being blocked, and it was elected again for ever (3 of 1,500 seeds). Any leader that has
stood aside in the last 15 s now waits those 2 s too (`a_leader_that_stepped_down_because_nothing_became_final_lets_another_stand_first`).

## With three replicas down

Then every block must reach all four that are left. If large packets did not pass to or from one of those, nothing settled, whoever led. The link stalled, was opened anew after 2 s, and stalled again.

A link that breaks, or whose handshake stalls, is now dialed again with TCP segments of at most 1,200 bytes (`TCP_MAXSEG`, which holds in both directions). If that link fails too while another lane to the
same peer is up, or [its handshake stalls](H13-black-hole-outlasts-a-restart.md), the limit is 536 bytes. A peer that takes no connection is down or cut off, so that lifts the limit. QUIC's packets were never over 1,200 bytes, and TCP carries whatever they lose.

The case `four_settle_behind_a_black_hole.py` tries four such faults on real processes. Before, none of its batches settled in 15 s. Now they take 2 s, or 4 s where only 600 bytes pass.

A link keeps its limit until it breaks, also if the cause was a hung peer or a partition of a few seconds. At 1,200 bytes it sends a fifth more packets and 1% more bytes. At 536 it sends
nearly three times the packets and 6% more bytes. Those figures are calculated, and throughput was not measured. The log says `link reopened with small TCP segments`.

## Blocks that trickle through

A leader stayed if single blocks reached a majority now and then, since each counted as progress, although its backlog grew. About one `size-limit` seed in a thousand failed so.
It now also steps down once any block has been on its way to a majority for twice the wait, which is 10 s at first. Followers that are fetching blocks which were already final do not count against it.

The tests are `a_leader_whose_blocks_only_trickle_through_makes_way` and `a_leader_whose_new_blocks_become_final_ever_later_makes_way`. On links that are slow at every site, a backlog of over 10 s now
costs an election, and each such election doubles the wait.

## One busy gateway

Its members waited 22 s, since the leader could not tell which of the two was at fault. Now, when a gateway says that the leader does not hear it, the others send a barrier that is padded to 1,500 bytes.
If that stalls too, the rule for two gateways applies, and the wait is about 9 s. The tests are `one_gateway_unseats_a_leader_that_no_large_message_reaches_within_15_s` and
`idle_gateways_test_a_leader_that_one_gateways_large_batches_do_not_reach`.

In the simulator it has two costs. A second faulty gateway that is idle now causes an election. And behind such a fault, an idle gateway's linearizable reads fail for about 3 s.

The wire changes in that a `Forward` may end in padding. A leader of an earlier build drops such a message, which can cost an election during an upgrade, but only while a gateway is already stalled.

## Still open

With three replicas down, nothing settles if a path to or from one of the others passes heartbeats but not even packets of 576 bytes, the least that IPv4 hosts must accept.
`four_settle_although_large_packets_do_not_reach_one_of_them` is still expected to fail: the simulator has no segments, and that test drops every message but signals, however small.
If such a path lies between one gateway and the leader only, that gateway says that it does not serve, and its members must use another.
