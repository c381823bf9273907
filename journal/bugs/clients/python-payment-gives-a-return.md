# Python's `payment()` gave a return's outcome as the payment's

**Status:** fixed.

## How it showed

An independent test of the Rust client and of receipts found that `payment(id)` gave the record of a return, once the floor had passed the payment itself.

## Cause

A search by id also finds the payment's returns, and the client never compared the id.

## Fix

It compares the id, and raises `TooOld` if the payment may lie below the floor.

## Test

[`python_payment_gives_a_returns_outcome.py`](../../../check/cases/python_payment_gives_a_returns_outcome.py) fails on 0.2.0, and holds now.

## Cost

There is none.
