# `recover` failed if it ran just after the disks were lost

**Status:** fixed.

## How it showed

`a_closing_holds_up_open_streams_and_the_operators_other_keys` failed once on a busy machine: `recover` said that the survivor's log had changed while it was read.

## Cause

A replica gives its blocks that are not final only once it has noticed that no majority is trusted. The command took an empty answer for a changed log. This was inferred from the code, and not reproduced.

## Fix

The command asks again for up to 5 s.

## Test

That test, which meets the race only by chance.

## Cost

None.
