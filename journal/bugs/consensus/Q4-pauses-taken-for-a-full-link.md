# Q4: A few short pauses were taken for a full link

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-link-windows.md) of the fix for [H7](H7-full-links.md) froze all replicas for half a second, two or more times in a row, as a shared host may. The ledger then carried about 3,000 transfers a second, and needed 30 s to return to the peak.
On real processes at 30,000 a second the p99 was 36 s, where it had been 6 s before that fix.

## Cause

`Uplink::measure` counted time in which the process did not run as time that the link took.

## Fix

That time is not counted. And whatever caused a measurement, the rate grows for as long as sending at it delays no heartbeat, and is forgotten after about 2.5 s of that.

## Test

`a_few_short_pauses_are_not_taken_for_a_full_link`, among the scenarios. `a_link_that_was_thin_for_a_while_carries_the_peak_again_within_seconds` gets 3,000 answers a second without that growth.

## Cost

On links that stay full and whose rate is not configured, there are [more elections](../../reviews/review-of-the-last-repairs.md#a-cost).
