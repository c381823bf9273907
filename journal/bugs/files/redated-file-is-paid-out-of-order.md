# A redated file was paid out of order

**Status:** fixed.

## How it showed

An independent test of the fixes sent a signed file while the ledger's date was ahead. Rows were refused because the rows that fund them came later.

## Cause

Each mistimed row read the date alone, and was sent again when its own read ended.

## Fix

`file send` learns the date before its first row, which costs one linearizable read. Other concurrent calls in Rust can still change their order in this way.

## Test

`check/cases/redated_file_is_paid_out_of_order.py`.
