# A statement that ended just below the floor was empty

**Status:** fixed.

An independent test of the rules found this. A statement with no start, up to the last block below the floor, was a finished one with no entries, although the account had paid in that period.

Such a period began at the floor or just after its own end, whichever was lower. For that one height both are the same, so the period was empty and no deleted block was asked for.
It now begins no later than its last block, and so is `too_old`. The fix costs nothing.

The test is `statement_that_ends_just_below_the_floor_is_empty.py`.
