# A corrected IBAN claims a row that 0.2.0 paid

**Status:** open.

## How it showed

An independent test of the fixes to files found it. A row with an id that 0.2.0 paid is called settled when it is sent with another IBAN behind the same settlement account. The row that was paid is then called a conflict.

## Cause

The first run claims the row's parties, although the payment is older and does not show them.

## What to do meanwhile

Send a file of 0.2.0 unchanged first.

## What was tried or ruled out

Ignoring a claim that follows its payment would call both rows settled for ever, even after the true row has been claimed.

## Test

[`corrected_iban_claims_a_row_of_the_previous_release`](../../../check/cases/corrected_iban_claims_a_row_of_the_previous_release.py), which is expected to fail.
