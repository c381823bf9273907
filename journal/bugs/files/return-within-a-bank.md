# A repeated return within one bank was refused

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. The second run of a pacs.004 said that its payment had another EndToEndId.

## Cause

The [new comparison](return-to-another-bank.md) took in every credit under the id. A bank that is both parties also receives the return.

## Fix

Only credits that can be returned are compared.

## Test

[`repeated_return_within_a_bank_is_refused`](../../../check/cases/repeated_return_within_a_bank_is_refused.py).
