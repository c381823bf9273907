# A payment fails if its token is away for over 45 s

**Status:** open.

## How it showed

[A check of keys in tokens](../../reviews/check-of-old-payments-and-tokens.md) found it. Under a longer deadline, the payment ends as unknown with the advice to check the clock. Nothing is paid, and a repeat is safe.

## Cause

The payment is dated before it waits for its signature.

## Fix

None yet. It should be dated again after the wait.

## Test

[`check/connector/test_absent_token.py`](../../../check/connector/test_absent_token.py) is expected to fail.
