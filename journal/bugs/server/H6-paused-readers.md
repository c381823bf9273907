# H6: a reader that paused held up the rest of its member

**Status:** fixed.

## How it showed

Three feeds whose readers paused hung all of that member's receipts, statements and other feeds at the replica. One `Submit` stream that was
not read had an idle gateway refuse all of the member's other batches as `overloaded`.

## Cause

A stream whose window is full is not polled, and both kept something meanwhile. tonic begins a feed's next page before it hands over the last,
so a page that was never polled again held one of the member's two turns at the history. A batch that waits has room reserved for it, and is
tried again only when its stream is polled.

## Fix

A feed yields before each page, so tonic hands over what it has first. A page now begins only when it will be polled to its end.

Room is kept for a waiting batch only for half a second after its last try. A stream that is read tries every 50 ms. One that is read again
later still has its place in the queue.

## Test

`feeds_whose_readers_pause_hold_up_no_other_read_of_their_member` in `crates/cli/tests/api/history.rs`, and
`room_is_not_kept_for_a_stream_that_has_stopped_trying` in `crates/admission/tests/rules.rs`.

## Cost

None.
