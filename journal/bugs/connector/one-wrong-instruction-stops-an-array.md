# One wrong instruction stops a whole array

**Status:** open.

## How it showed

An independent test that connected a bank's hub found it. One mistyped IBAN made a JSON array 400, and its sound payments were not made. The manual says that each stands alone.

## Cause

`read_all` collects the instructions into one `Result`.

## Fix

None yet. Each should have its own result, and be answered `invalid`, as for a fault that is found later.

## Test

[`one_wrong_iban_stops_a_whole_array`](../../../check/cases/one_wrong_iban_stops_a_whole_array.py) is expected to fail.
