# J3: a client's token was briefly too low after a recovery

**Status:** fixed.

## How it showed

A [review](../../reviews/review-of-the-fence.md) found it by reading. A client stayed open through a recovery, and a transfer ended during the read that [lowered its token](U8-void-token.md).
The public `token` was then below that transfer, so another process that read with it could miss the transfer.

## Cause

The token is a maximum, so the void token hid the transfer's height. It was then lowered to the height of the read, which was older.

## Fix

From just before that read, both clients keep a second maximum of the heights that they are told. The token is lowered no further than that. The read is linearizable, so its own height covers all that came earlier.

## Test

`a_token_that_is_lowered_covers_a_transfer_that_ended_during_the_read`, in `crates/cli/tests/operating/after_recovery.rs` and in `clients/python/tests/test_session.py`.

## Cost

The Rust client takes a lock for each reply, where it used an atomic number.
