# An idle stream stalled a channel with small windows

**Status:** partly fixed. A caller that returns its window only at exactly zero can still stall.

## How it showed

A check of the client port gave grpcio a fixed window of 4 KiB. Beside one idle `Submit` stream, every other call hung once the first 64 KiB were spent.

## Cause

A hot stream kept its unused credit while it was idle. `h2` counted that part of the connection's window as spent. The caller counted it as open, and so returned none.

## Fix

The framer follows what `h2` has left of the connection's window. Below 2 KiB, idle streams refund their credit. A stream that goes through `h2` likewise gives back the byte that it reserved to learn of room.

With 20 or 100 streams, a caller that returns its window only at exactly zero still stalled for 3 s in 2 of about 180 random connections, with 1 and 3 bytes left. The likely cause is that `h2` passes a byte that was given back to another stream, and does not wake the connection. That was not confirmed, and no test shows it.

Smaller draws would have cured only this caller, and a timer would have left a stall of its length.

## Test

The case `idle_stream_stalls_a_python_channel_with_small_windows`, and `idle_streams_keep_no_window_from_a_caller_that_returns_it_only_when_all_is_spent` in `crates/edge/src/port/wire/tests.rs`. The byte is in the test in `crates/edge/src/port/http2.rs`.

## Cost

While a connection's window is nearly spent, each message draws its own credit.
