# S8: A stranger kept restarted replicas apart

**Status:** fixed.

## How it showed

After a blackout, a stranger with one address and no key sent each peer port some 300 costly handshakes a second. The replicas did not link up for as long
as that lasted.

## Cause

An address became known only once a link had come from it, so after a start the peers waited in the strangers' queue. That took longer than the 2 s after
which a peer hung up and went to the back again.

## Fix

- The addresses in `peers` are known from the start, and again after each lookup, so the peers use the other queue.
- A peer that dials from another address shows [a token](S6-admitted-exposures.md#floods) in its ClientHello, and waits in a third queue. Before that was added, a flood from
  enough addresses evicted it. The token's secret is derived from the two replicas' signing keys, so it needs no setting, and holds from the first dial after a start.
- If an eavesdropper replays that token, the peer may still wait among strangers. Its wait for a handshake doubles up to 16 s, so it reaches the head of the queue.

Two faults of the listener that the audit found by reading (S7) are fixed too. A connection looked for room and then waited for the CPU, so many found
the same room and evicted each other; it now looks for room last. And when the known addresses were full, every member with more than the average was
forgotten; now only the one with the most is.

## Test

In `crates/server/src/peers/tests.rs`: `a_replica_that_has_just_started_keeps_its_peers_out_of_the_strangers_queue`,
`a_peer_that_dials_from_an_unlisted_address_keeps_its_place_in_a_flood_from_many` and `a_peer_that_has_to_wait_among_strangers_outlasts_their_queue`. In `listener.rs`: `handshakes_that_waited_for_the_cpu_together_do_not_evict_each_other` and
`a_member_with_too_many_addresses_does_not_cost_another_large_one_its_own`.

## Cost

If a network fails in the middle of a handshake, after earlier ones timed out, that link can take up to 16 s to try again.
