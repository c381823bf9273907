# Q8: A bad sector in a file that the start has deleted stops an upgrade once

**Status:** fixed.

## How it showed

On a simulated disk, a new build started with a retention that took the oldest segment, which had a bad sector. It deleted that segment, and then stopped with "a part of the history cannot be read".
The next start succeeded. If the fix for [Q6](../retention/Q6-clock-behind-ages-new-blocks.md) is undone, the first one does. Nothing is lost, but the check of the other build's results runs twice, and it can take hours.

## Cause

Retention now reads a segment before it deletes it. A read that fails notes the file as unreadable, and deleting the file leaves that note. `Builds::check` takes any such note for a block that it could not check.

## Fix

Retention removes that note with the segment.

## Test

`a_bad_sector_in_a_segment_that_the_start_deletes_does_not_stop_an_upgrade` in `crates/node/tests/workers/ages.rs`.
