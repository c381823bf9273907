# C2: A logbook called a payment retired that had been made

**Status:** fixed.

## How it showed

A recovery kept a payment without its binding, and the operator then retired the client number. The only logbook repeated the payment and was told `Retired`, which is a licence to pay it under another number.
This was run with the Rust client on three real replicas, and with the Python client on the stand-in ledger. Both tests set up the kept log directly.

## Cause

The logbook binds the name again first, and passes on the answer to the binding as if it were the payment's.

## Fix

When a binding is answered with `Retired`, both logbooks look up the payment's own number. They say `Retired` only if that read does. If the number is used they give a logbook's error, which says that the payment may have been made. The cost is one more read for each such name.

## Test

`test_a_payment_that_is_kept_without_its_binding_is_not_called_retired`, and a test of that name in `crates/cli/tests/operating`. The Python tests are in `clients/python/tests/test_marks.py`.
