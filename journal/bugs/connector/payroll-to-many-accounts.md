# A payroll to many accounts stopped its payee's stream

**Status:** fixed.

## How it showed

A check with the gateway 20 ms away found it. Credits to 2,000 accounts put the stream 50 s behind, and an instant payment expired unread.

## Cause

Each account's currency took a round trip of its own, one after another.

## Fix

Both accounts of a payment have one currency, so the paying account's is remembered too. If several are unknown, one read shows whether the member has only one currency. Otherwise four are read at once.

## Test

`credits_to_many_accounts_take_few_reads` in [`inbox.rs`](../../../crates/cli/tests/client/inbox.rs). The script `payroll_to_many_accounts_stops_its_payees_stream` holds, and judges by a clock.

## Cost

A member with several currencies still needs a read for each payment of which it has seen neither account.
