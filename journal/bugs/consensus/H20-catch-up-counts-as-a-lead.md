# H20: Blocks that were pulled while the date was ahead counted as a lead of the elapsed time

**Status:** open.

In `restored-memory` seed 1006292, which restores nothing, a block counted none of the 30 ms that had passed. All clocks had been set back, and the date was 110 s ahead of them. The leader had just pulled 382 blocks.

The bound on a block's times reads the time between two blocks from their dates, but only as far as the clocks have reached those. So all the elapsed time in those blocks counted as a lead.
An honest leader gives back any lead above 10 s, by counting no time. A lead is kept to 100 s at most, so holds end up to 90 s late.

We saw two fixes, and made neither. Forgetting the lead of pulled blocks would let a stolen leader empty each voter's bucket by making it catch up. Never giving time back would leave honest leaders at the edge of the tolerance after a theft.

The test, which is expected to fail, is `a_leader_that_caught_up_while_the_date_was_ahead_counts_all_its_time`.
