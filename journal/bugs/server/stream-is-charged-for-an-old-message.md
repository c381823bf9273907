# A stream stayed charged for its largest message

**Status:** fixed.

## How it showed

Reading the code showed that 64 long-lived `Submit` streams that had each once sent 2 MiB would fill their member's budget, while holding nothing.

## Cause

The lease was made for tonic's buffer, which never shrinks. `Submit` no longer goes through tonic, and frees its buffer with each message.

## Fix

For `Submit` the lease follows the message that is arriving.

## Test

`a_stream_that_once_sent_a_large_message_is_not_charged_for_it_for_ever` in `crates/edge/src/port/upload.rs`.
