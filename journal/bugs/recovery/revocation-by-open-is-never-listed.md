# A second restore brought back a key that `open` had revoked

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it.

## Cause

`restore` did not carry `revocations` over, and `open` deleted its own list.

## Fix

`restore` copies the list, and [nothing is removed from it](interrupted-recover-lets-a-revoked-key-back-in.md).

## Test

`check/cases/revocation_by_open_is_never_listed.py`.

## Cost

None.
