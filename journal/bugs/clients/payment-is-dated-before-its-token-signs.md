# A payment fails if its token is away for over 45 s

**Status:** fixed.

## How it showed

[A check of keys in tokens](../../reviews/check-of-old-payments-and-tokens.md) found it. Under a longer deadline, the payment ends as unknown with the advice to check the clock. Nothing is paid, and a repeat is safe.

## Cause

The payment is dated before it waits for its signature.

## Fix

A payment that has waited 20 s for its first signature is dated again. One that has left keeps its date, which is what stops a gateway from having one call paid twice.

## Test

[`check/connector/test_absent_token.py`](../../../check/connector/test_absent_token.py).
