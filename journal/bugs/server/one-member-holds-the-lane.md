# One member held a lane for a fifth of a second

**Status:** fixed.

## How it showed

A check of the client port let 127 streams of one connection each hold a message behind a closed window, and opened all the windows at once. Another member's payments then took 220 to 260 ms, against a median of 2.

## Cause

Only the first step of a lane's visit had a bound. The last step read one more message of every stream. The checks of signatures, the responses and the pages of feeds also grew with the number of streams.

## Fix

Every step stops after a bounded amount of work, and queues the line again. The streams that it left out go first next time.

## Test

`a_step_ends_with_the_stream_that_spends_it` in `crates/edge/src/port/lane/line.rs` covers only the bound itself. The script `one_member_holds_the_lane_past_the_clients_timeout` showed the bug and now holds. It judges by a clock, and so is not among the cases.

## Cost

A connection with hundreds of busy streams needs more visits.
