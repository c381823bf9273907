# An open stream took about 7 KiB more than it was charged

**Status:** fixed.

## How it showed

The fuzz target `port` opened 73 to 98 `Submit` streams on one connection, and found 550 to 720 KB on the heap that no lease covered.

## Cause

Every call is charged 16 KiB and its headers. The future of a stream's task alone took 20,080 bytes, because each `async fn` that wrapped the stream's work kept room for it once as an argument and once more as a local.

## Fix

The work is boxed before it is wrapped, which costs one allocation for each stream. 120 open streams held 954 KB that no lease covered, and now hold none.
Charging more would have brought 10,000 members with two streams each near the common bound of 512 MiB.

## Test

`the_seeds_are_answered_and_open_streams_take_no_more_than_they_are_charged`. The fuzz target no longer allows anything for each stream.
