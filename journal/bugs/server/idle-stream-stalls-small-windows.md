# An idle stream stalled a channel with small windows

**Status:** fixed.

## How it showed

A check of the client port gave grpcio a fixed window of 4 KiB. Beside one idle `Submit` stream, every other call hung once the first 64 KiB were spent.

## Cause

A hot stream kept its unused credit while it was idle. `h2` counted that part of the connection's window as spent. The caller counted it as open, and so returned none.

## Fix

The framer follows what `h2` has left of the connection's window. Below 2 KiB, idle streams refund their credit. A stream that goes through `h2` likewise gives back the byte that it reserved to learn of room. So the two ends agree whenever it matters, whatever the caller's rule for returning window.

Smaller draws would have cured only this caller, and a timer would have left a stall of its length.

## Test

The case `idle_stream_stalls_a_python_channel_with_small_windows`, and `idle_streams_keep_no_window_from_a_caller_that_returns_it_only_when_all_is_spent` in `crates/edge/src/port/wire/tests.rs`. The byte is in the test in `crates/edge/src/port/http2.rs`.

## Cost

While a connection's window is nearly spent, each message draws its own credit.
