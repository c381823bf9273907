# An order issued money after it was withdrawn

**Status:** fixed.

## How it showed

An independent test of the guards edited an order's file before its approval, so that its `seq` was 0 and it had a `created_s`. The approvers were shown the same words as before. The operator withdrew the order by retiring its client number, and the order then issued 5,000.

## Cause

A request with an id and a `seq` of 0 has no number, so its client's retirement does not stop it. `OrderFile::parse` accepted both fields, and the order's description showed neither.

## Fix

Every `kestrel order` command refuses a file that has a `seq` of 0, a `created_s` or a `since`. The description shows the client number and each command's number.

A gateway also refuses an order that has a payment id and a `seq` of 0 as `invalid`, and under rules 3 execution denies it.

## Test

[`withdrawn_order_issues_money.py`](../../../check/cases/withdrawn_order_issues_money.py) tests the command line, and [`gateway_takes_an_order_without_a_number`](../../../check/cases/gateway_takes_an_order_without_a_number.py) the gateway.
The ledger's test is `from_rules_3_an_order_with_a_payment_id_needs_a_number`.

## Cost

None. `--propose` never writes such a file.
