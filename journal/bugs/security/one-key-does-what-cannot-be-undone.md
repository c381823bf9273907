# One key can do what cannot be undone

**Status:** fixed. It takes rules 5.

## How it showed

A review of signing found it. The operator's full key alone raised the floor, retired a member's clients and confirmed a date.

## Cause

`Admin::needs_approval` exempts those commands.

## Fix

Under rules 5 each takes an order where approvals are required, and `floor raise`, `date confirm` and `member retire-clients` take `--propose`. [The decision](../../decisions/orders-for-what-cannot-be-undone.md) has the exceptions and the costs.

A key that has seen an order can still use its number first. That only delays the order, which is proposed anew.

## Test

`one_key_does_what_cannot_be_undone.py` holds, and still fails under rules 4. `what_cannot_be_undone_is_done_by_an_order.py` does each by an order, and confirms the date while it is in doubt. `crates/ledger/tests/ledger/approvals.rs` has the rules.
