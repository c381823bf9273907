# A statement named an IBAN that was not paid

**Status:** fixed.

## How it showed

An independent test of payment files found it. A payment to a settlement account was shown as one to the only customer listed under it.

## Cause

An account with one listed IBAN was taken to be that IBAN.

## Fix

A settlement account is shown by its number.

## Test

[`statement_names_an_iban_that_was_not_paid`](../../../check/cases/statement_names_an_iban_that_was_not_paid.py).
