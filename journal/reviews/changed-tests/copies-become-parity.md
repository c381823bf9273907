# Tests that demanded four copies

[Parity](../../decisions/parity.md) replaced the transport's copies. Three of its tests pinned those, and were replaced. No scenario's limit, timing, workload or seed changed.

| Before | Now |
|---|---|
| `under_loss_four_copies_leave_the_stream_idle_until_the_loss_is_forgotten` demanded 4.0 to 4.6 bytes of datagrams for each byte. | `under_loss_parity_leaves_the_stream_idle_until_the_loss_is_forgotten` demands 2.7 to 3.1. The rest is the same. |
| `copies_give_way_to_a_full_uplink_and_datagrams_to_a_full_path` allowed 1.3 in datagrams and 0.1 on the stream, 1.4 in all. | `parity_shrinks_on_a_full_uplink_and_datagrams_give_way_to_a_full_path` allows 1.39 and 0.01. A full uplink now keeps the least parity, and sends 1.34 and nothing. |
| `repeats_share_no_packet_and_the_last_is_clear_of_an_outage` pinned when two repeats leave. | `shards_share_no_packet_and_the_last_is_clear_of_an_outage` pins the same times in an outage. Otherwise the first shard leaves at once, in a packet of its own. |

The list of scenarios that were expected to fail held only [H15](../../bugs/consensus/H15-every-copy-is-lost.md), and is gone. Any failure now fails `.ci/scenario-seeds`.

## A second engineer's verdict

**All three are accepted.** Each old test pinned the replaced design.

- The first allows a narrower range than before, and still holds the stream to 0.01, which is what shows that losses are covered.
- The second allows 0.09 more in datagrams and 0.09 less on the stream. The sum is what fills the uplink, and it is unchanged.
- The third keeps both cases with an outage, adds one, and now asserts outright that no two shards share a packet.

Dropping the list is stricter. H15's scenario passes on its seed, 6. That proves little by itself, because the seeds were redrawn. `small_messages_outlive_heavy_loss` is the test of the fix.
