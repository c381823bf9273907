# Python's `Receipt` showed a return as a plain payment

**Status:** fixed.

## How it showed

An independent test of the clients found that the receipt of a return could pass for that of a paid invoice. `kestrel verify` told them apart.

## Cause

The verifier checked the return's payment and reason, and then kept only its transfer.

## Fix

`Receipt.returns` names both.

## Test

[`python_receipt_hides_that_it_is_a_return.py`](../../../check/cases/python_receipt_hides_that_it_is_a_return.py) fails on 0.2.0, and holds now.

## Cost

There is none.
