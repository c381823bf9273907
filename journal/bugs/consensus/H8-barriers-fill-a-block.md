# H8: A long stall made a block too large to send

**Status:** fixed.

## How it showed

Reads send the leader a barrier every millisecond or two, also while it cannot cut. After ten minutes of that, a unit test got a block that was longer
than any message may be. By reading, the leader would then have exited.

## Cause

A barrier holds no transfers and no bytes, so it counted against neither of a block's limits, although its ticket is in the block.

## Fix

A barrier counts as the size of its ticket.

## Test

`the_barriers_of_a_long_stall_leave_in_blocks_of_the_usual_size` in `crates/replica/src/leader/intake.rs`.

## Cost

None.
