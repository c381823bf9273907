# A busy moment made a gateway hold its members back for seconds

**Status:** fixed.

## How it showed

Runs of the benchmark with real packets found it. After a thin leader had made way, or while replicas caught up, the members of one sound gateway waited 5 to 6 s, although the leader had no queue. It took a cluster without `tuning.link_mbit`.

## Cause

When all of a site's links were 20 ms late for 200 ms, what they had delivered was taken for its capacity. A busy processor or a cold connection makes them that late too, and the sample then shows only what there was to send.
The traces had 103 and 18 Mbit/s on links without a limit. A gateway forwards at most 0.3 of its capacity, so the next sample was lower still, and the estimate took 8 s to double.

## Fix

A new low needs a queue of 100 ms. A short queue can only repeat what a long one has shown. No sample counts for less than the link has lately carried with no queue, unless it comes from a jam.
With three replicas that catch up together, the longest wait [fell from 5,594 to 675 ms](../../decisions/thin-links.md). A processor that delays every link by 100 ms can still cause a false sample.

## Test

`a_short_queue_shows_no_new_low_and_no_queue_less_than_the_link_has_carried`.
