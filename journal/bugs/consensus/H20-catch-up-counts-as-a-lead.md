# H20: Blocks that were pulled while the date was ahead counted as a lead of the elapsed time

**Status:** fixed.

In `restored-memory` seed 1006292, which restores nothing, a block counted none of the 30 ms that had passed. All clocks had been set back, and the date was 110 s ahead of them. The leader had just pulled 382 blocks.

The bound on a block's times reads the time between two blocks from their dates, but only as far as the clocks have reached those. So all the elapsed time in those blocks counted as a lead.
An honest leader gives back any lead above 10 s, by counting no time. A lead is kept to 100 s at most, so holds end up to 90 s late.

At first we saw two fixes, and made neither. Forgetting the lead of pulled blocks would let a stolen leader empty each voter's bucket by making it catch up. Never giving time back would leave honest leaders at the edge of the tolerance after a theft.

The fix keeps two counts. The old one still judges other leaders, and limits what a leader takes on a peer's word. The second leaves out what an honest leader can have caused, and alone limits the time that the leader has counted itself.
It excuses a block whose date ran at half speed or faster, unless that block and its parent both arrived within 2 s of their dates. So it also covers blocks that arrive together after a pause, which is what `long-pause` seeds 1007134 and 1007293 met.

We did not keep withheld time as a debt for later blocks. A hold that is made in between would age by time from before it, and end early. So while the date is ahead, a leader still counts at most 10 s of the time for which it was out of touch.

The tests are `a_leader_that_caught_up_while_the_date_was_ahead_counts_all_its_time`, those two seeds, and `hold_is_late_after_clocks_are_corrected.py`, whose hold of 1 s now lasts 1.1 s.
