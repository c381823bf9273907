# T8: nine tests could say `ok` without running

**Status:** fixed.

## How it showed

By reading. Six tests of a full disk need a mount namespace, one of packet loss a network namespace, one of forged packets `CAP_NET_RAW`, and one of
the listening queue IPv6. Where that was missing they passed, with a note that `cargo test` hides.

## Cause

They are meant to step aside on a developer's machine, and did so in CI too.

## Fix

Under `CI=true` they fail where they would have been skipped.

## Test

The nine tests themselves.

## Cost

CI needs a machine that has all four.
