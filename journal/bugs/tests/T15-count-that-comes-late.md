# T15: the test of idle connections could not end in one of its ways

**Status:** fixed.

## How it showed

`an_idle_connection_is_charged_for_the_most_frames_that_it_has_queued` was still looping after ten minutes, and fails once it has made 200 rounds. On four crowded cores, 2 runs of 20 had not ended after 110 s, where the others took under 40 s.

## Cause

The test was wrong. Sometimes its idle connections leave room for a read, but none for another connection. It is then to end after five rounds in a row that the member's budget refused, which it tells by a count in the metrics.
A replica publishes that count every five seconds, and a round takes a little over three. So the count never rose in five rounds in a row.

## Fix

After a round that fails, the test waits for the count to rise, for up to 15 s.

## Test

The test itself. Of 20 runs on four crowded cores, two ended in that way, and all passed.

## Cost

Such a run takes some 25 s longer.
