# The accounts of early versions of a message were passed over

**Status:** fixed.

## How it showed

An independent test of the clients and files named accounts by `PrtryAcct` and `BBAN` in a pain.001.001.02. Money moved between the settlement accounts.

## Cause

The reader had begun to take those versions, but read only `IBAN` and `Othr`. An account that it did not read counted as none.

## Fix

It reads the early forms in those versions, and refuses any account's `Id` from which it has read nothing.

## What was tried or ruled out

Reading the early forms in later versions too would change the ids of malformed files that 0.2.0 has paid, so those are refused.

## Test

`check/cases/account_of_an_early_message_version_is_passed_over.py`.

## Cost

None.
