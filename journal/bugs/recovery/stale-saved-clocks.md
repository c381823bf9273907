# A machine that had been restored could not tell that a peer was restored next

**Status:** fixed.

In `restored-memory` seed 1005250, a machine that had forgotten its votes with 7 s of its memory was trusted by its boot marker. That can lose an acknowledged payment.

The peer that confirmed it had been restored itself a little earlier. So the readings of the others' clocks that it had saved were 7 s too low. It took new ones at once, but saved readings at most every 5 s, and its process was killed before that.
The next process had only the old ones, which excused the second machine's loss.

A reading that is over half a second above the saved one is now saved with the next heartbeat. That also ended the failures of seeds 1005215, 1005324 and 1005325. The test is `a_saved_reading_that_is_far_too_low_is_replaced_at_once`.
