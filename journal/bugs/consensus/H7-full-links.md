# H7: Full links were choked by the replicas' own resends

**Status:** fixed.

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

## Without a configured rate

That left the links whose rate is not configured, and lossy ones that carry much less than it. There a new leader queued all its inherited blocks and all that the gateways
had sent it, many seconds' worth, lost the lead behind that queue, and the next did the same. The gateways also kept sending the copies that clients had left behind when
they moved. A longer wait between resends did not cure it. Now:

- Each link has a [window](../../../crates/replica/src/uplink.rs), which is clocked by what the peer says has arrived and which outlives terms. What has no room stays in Raft's log or
  at the gateway, and is not sent if the term ends first. So at most one window of an old term is still delivered.
- When a site's heartbeats are held up too, it measures its link's rate from the backlog, and paces itself to that for up to a minute.
- A block is no larger than 64 KiB or half of what a link has lately delivered. One of a megabyte unseated every leader that inherited it.
- A gateway does not send a batch whose stream has been cancelled.
- A replica that catches up waits for an answer for twice as long as the last one took, and a second more. Bulk takes half of `tuning.link_mbit` however small that is, and the
  wait for a snapshot's chunks grows to match.

The tests are `one_file_and_one_election_do_not_choke_thin_links_whose_rate_is_not_configured`, `a_backlog_drains_at_half_of_a_thin_links_rate_or_better_across_an_election`,
`a_gateway_that_was_cut_off_does_not_send_the_batches_that_its_members_abandoned`, `a_pull_waits_longer_after_a_large_answer_was_slow_but_not_after_a_small_one` and
`bulk_takes_half_of_a_thin_link_too`. In the simulator, a file of 300,000 transfers now drains in about 20 s across an election at 10 Mbit/s, whether or not the rate is configured.

It costs a new wire version, 3, which does not speak 2: a heartbeat has one more number, and a small message follows every 16 KiB. A link that was idle takes 512 KiB in its
first round trip, so a burst beyond that waits a round trip or two. With three replicas down and blocks reaching a fourth 500 ms late, the simulator carries 24,000 transfers
a second, where it carried 30,000.

## Review

[A review](../../reviews/review-of-link-windows.md) found that a rate which was measured wrongly crippled a healthy cluster: for half a minute after a few pauses of all replicas ([Q4](Q4-pauses-taken-for-a-full-link.md)), and for ever with a dead replica and long round trips ([Q2](Q2-dead-replica-taken-for-a-full-link.md)).

Other scenario seeds showed three more faults. A follower ignored the new blocks of a resent append that began below its commit index, so a handover to it failed (`the_lead_does_not_move_to_a_replica_whose_link_is_jammed`, seed 9). It now takes them.
Each new leader queued 3 MB on a link that had just been full (`a_link_that_was_thin_for_a_while_…`, seed 7). For 10 s after an overdue mark arrives, a window now starts at 64 KiB, which costs a burst a round trip or two.
And a leader whose queue kept its followers from counting as live cut 6 MB of blocks unchecked (`one_file_and_one_election_…_not_configured`, seed 19 once the other two were fixed). Their full links now stop it.

The window also cost the other members of a gateway a round trip when one sent a large file: `a_file_of_200_000_settles_within_450_ms_and_hardly_delays_the_others` saw up to 163 ms, on 6 of 21 seeds.
A larger window for every link choked thin ones again. So a link gets 256 KiB more only if it keeps up with a steady load, no other is busy, and the site is not paced.

## Limits

A rate that is not configured is learnt only by filling the link. At 10 Mbit/s that takes a few seconds and about ten elections, and happens again after a quiet minute. At 5 Mbit/s next to nothing is answered for up to 12 s.
Where the round trips to all peers vary by over 20 ms most of the time, a wrong rate grows only with its age, and so may last for half a minute.
The first pull of a catch-up may still be put to a second peer while its answer is on its way.
