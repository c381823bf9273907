# W12: at the limit on ranges, a batch was decided back to front

**Status:** fixed.

## How it showed

A member at its limit had used number 3. It then sent a hold and its confirmation in one batch, as numbers 1 and 2. The hold was over bound. The confirmation
touched the range of 3, so it was recorded, and refused. The hold settled when it was sent again.

## Cause

Each request of a batch was admitted by itself, so a later one could be recorded while an earlier one was told to come back.

## Fix

Once a request is over bound, so is every unused number after it in its batch. That alone would leave the batch above stuck until a range was freed. So consecutive numbers
of one batch that count up to a used number are admitted at the limit: the range that the first starts is gone before the batch ends. The model has both rules.

A request that would close a gap can now wait behind one that is over bound. The Rust client makes its own batches, so it cuts one that is wholly over bound into runs of
consecutive numbers. The minimal client sends each such request again by itself: a review found that rising order left it stuck. A batch that a caller gave to the Python client keeps its order.

## Test

`limits::a_batch_at_the_limit_on_ranges_is_never_decided_out_of_order` in `crates/ledger/tests/ledger`, and
`a_batch_that_is_wholly_over_bound_is_sent_again_in_runs_of_consecutive_numbers` in the Rust client's outbox.

## Cost

The rules of version 1 have changed, which no release has sealed, and the golden files with them. A history in which a batch met the limit no longer replays.
At the limit, a client that puts its numbers out of order in one batch must send the one that closes the gap first.
