# After a restart, instant payments expired behind a batch

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. A new process gave the ends of 100,000 offers at 1,500 a second, and nothing later until it had.

## Cause

It searched for each offer that it did not know.

## Fix

It searches for a few, and [reads the feed](../../decisions/naming-a-payment.md#naming-an-earlier-payment) from the earliest of those.

## Test

`the_ends_and_recalls_of_many_forgotten_offers_take_few_searches` in [`inbox.rs`](../../../crates/cli/tests/client/inbox.rs). The script `restart_lets_instant_payments_expire_behind_a_batch` holds, and judges by a clock.

## Cost

None.
