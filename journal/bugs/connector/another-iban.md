# The payee was shown another IBAN than the payer wrote

**Status:** fixed.

## How it showed

A hub that was written from the manual alone met it. The payee's directory listed a customer whom the payer's did not. The event kept the customer's name, and had the settlement account's IBAN.

## Cause

The writer called the IBAN false, since its own directory gave it another account, and then filled in the account that was paid.

## Fix

A settlement account may be paid for any customer of its bank, so that IBAN stays. A false account is left out, and nothing takes its place. Statements follow the same rule.

## Test

[`payee_is_shown_another_iban_than_the_one_that_was_paid`](../../../check/cases/payee_is_shown_another_iban_than_the_one_that_was_paid.py). [Two tests were changed](../../reviews/changed-tests/names-of-payments.md).

## Cost

None.
