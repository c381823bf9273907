# H7: Full links were choked by the replicas' own resends

## How it showed

Each site had 10 Mbit/s. One member sent a large file, and the leader was restarted. From then on next to nothing was answered, even after the load had ended.

## Cause

Four things filled the links. Heartbeats then came late, which caused elections, and each election filled the links again.

- A gateway queued all that it held at once, for each new leader.
- It queued all of that again whenever 700 ms passed without an acknowledgement, behind the copies that had not left yet.
- The leader repeated a probe with a whole block at each heartbeat, for each follower whose place it did not know.
- The leader paced its blocks to the whole of its link, and so left nothing for heartbeats and votes.

## Fix

- If `tuning.link_mbit` is set, a gateway paces its batches to half of the link.
- After a timeout it sends only a barrier. The leader's heartbeats tell the highest number that it has, so the gateway goes back only once that barrier has arrived and the
  batches before it have not.
- Only the first probe at a position carries a block.
- Blocks get 85% of the link, less an allowance for heartbeats, and each is charged for its framing and the leader's vote.

## Test

Among the scenarios: `one_file_and_one_election_do_not_choke_thin_links`, `a_long_file_does_not_fill_the_leaders_link_until_it_is_unseated` and
`a_gateway_sends_again_what_was_lost_and_not_what_is_still_on_its_way`. In `crates/replica`: `a_probe_that_is_repeated_carries_no_block_and_still_brings_the_follower_back`.

## Cost

Where `tuning.link_mbit` is set and the leader's link is the bottleneck, the peak rate is at least 15% lower. A gateway gets half of its link, first in, first out: in the simulator at 10 Mbit/s,
a transfer took 2.7 s behind another member's file of 300,000. A batch that is lost on a link that stays up is sent again one round trip
later than before. The leader's heartbeats have one more number.

## Still open

The two cases with `tuning.link_mbit` set now hold. Without it the links can still choke: `one_file_and_one_election_do_not_choke_thin_links_whose_rate_is_not_configured` shows that, and is
expected to fail. So did the audit's case of many faults on a lossy network, in one run on a very busy machine.

Messages of an old term that are already queued are still sent. Without `tuning.link_mbit`, each new leader is sent a gateway's whole backlog at once. A replica that catches up asks
again after a second, and bulk is paced to no less than 50 Mbit/s, whatever the link.
