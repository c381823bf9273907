# B1: A retired logbook sent its payments without a fence

**Status:** fixed.

## How it showed

The operator retired a logbook's client number, and the application repeated a payment. While that was on its way, a recovery lost the retirement, the payment and its binding.
A copy of the logbook then paid the name under another number, and the repeat was applied too. This was run on three real replicas with the Python client. The Rust client has the same rule, by reading.

## Cause

Since the repair of [J2](../../reviews/review-of-the-fence.md#repairs), a logbook that learns of its retirement names no timeline, and still submits. Before that repair the same case paid once.

## Fix

`GetClient` tells a retired number its timeline, if the request says `even_if_retired`. Both logbooks ask so, and name that timeline like any other.

A retired logbook could instead look its payments up, and never send them. But the client would then have to compare operations exactly as the ledger does, and a mistake there would be a false conflict.

## Test

`retired_logbook_sends_without_a_fence.py` in `check/cases`, and `no_payment_of_a_retired_logbook_is_applied_without_its_binding` in `crates/cli/tests/operating`.

## Cost

`GetClient` has one more field each way. A replica of an earlier build ignores the request's, and a retired logbook that talks to it still has no fence.
