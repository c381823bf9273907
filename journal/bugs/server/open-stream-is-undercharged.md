# An open stream takes about 7 KiB more than it is charged

**Status:** open.

## How it showed

The fuzz target `port` opened 73 to 98 `Submit` streams on one connection, and found 550 to 720 KB on the heap that no lease covered.

## Cause

Every call is charged 16 KiB and its headers. An idle `Submit` stream takes more. Which part takes it was not traced.

## Fix

None yet. A member has at most 128 streams, so it gains under 1 MiB on a budget of 128.
Charging it would be one line, but 10,000 members with two streams each would then come near the common bound of 512 MiB, or pass it, and lose connections. The stream must shrink, or that bound must grow with the crowd.

## Test

The target allows 8 KiB for each stream, as `UNLEASED_STREAM_BYTES`, and fails beyond that.
