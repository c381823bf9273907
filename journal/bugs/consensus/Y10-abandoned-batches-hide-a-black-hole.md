# Y10: A leader that large packets did not reach stayed in office again

**Status:** fixed.

## How it showed

The way to the leader dropped packets of over 1,400 bytes, as in [H1](H1-leader-behind-a-black-hole.md). A client offered a batch of 200 transfers to each replica in turn, and
hung up after 3 s. The batch settled nowhere in 45 s, in two runs of two, and all seven replicas said that they served. With the build of 47b0503 it settled.

## Cause

Since [H7's fix](H7-full-links.md), a gateway drops a batch whose caller has gone (`drop_abandoned` in `crates/replica/src/gateway/forward.rs`). The choked link is opened anew every 2 s,
the gateway goes back to send everything again, and so drops the batch. The logs and metrics showed that much.

By reading, the gateway then no longer counts as stalled. So each gateway stalls for only a second or two, and one after the other. The leader steps down only if two stall together for 5 s, or one for 20 s.

## Fix

A gateway keeps an abandoned batch that it has already sent to its present target, unless that target has been silent since. So it stays stalled, as before H7's fix, until the batch arrives or the leader changes.

## Test

`batches_that_are_abandoned_still_unseat_a_leader_that_they_do_not_reach`, among the scenarios.

## Cost

An abandoned batch that was lost on its way to a leader in touch is sent to it again.

## After a silence

A batch that was first sent before its target fell silent was still dropped once it was abandoned, even if it had been sent again since. The gateway kept one range of the numbers that it had tried, and the
range's start never moved down. It now keeps the exact set. The test is `an_abandoned_batch_is_kept_if_it_was_sent_again_after_its_leaders_silence`.
