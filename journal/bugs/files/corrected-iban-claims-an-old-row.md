# A corrected IBAN claims a row that 0.2.0 paid

**Status:** fixed. Both rows are PDNG, with the place of the payment.

## How it showed

An independent test of the fixes to files found it. A row with an id that 0.2.0 paid is called settled when it is sent with another IBAN behind the same settlement account. The row that was paid is then called a conflict.

## Cause

The first run claims the row's parties, although the payment is older and does not show them.

## What to do meanwhile

Send a file of 0.2.0 unchanged first. Neither row is paid twice. The one that comes second is PDNG with the payment's place, and its reason no longer says that the other was paid.

## What was tried or ruled out

Release 0.2.0 sends the same request for either IBAN. So a ledger in which it paid the first equals one in which it paid the second, and the command must answer alike in both. To call the true row settled in one is to call the wrong row settled in the other.

Ignoring a claim that follows its payment would call both rows settled for ever, even after the true row has been claimed. Calling both doubtful would give exit code 4 to every unchanged file of 0.2.0 with such a row.

## Test

[`corrected_iban_claims_a_row_of_the_previous_release`](../../../check/cases/corrected_iban_claims_a_row_of_the_previous_release.py), which is expected to fail.
