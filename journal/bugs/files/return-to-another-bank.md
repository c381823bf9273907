# A return went to a bank that it did not name

**Status:** fixed.

## How it showed

An independent test of payment files found it. A pacs.004 for an unlisted BIC returned another bank's payment of the same TxId, and a pacs.002 rejected its offer.

## Cause

An unlisted BIC counted as none, and nothing but the id was compared with the payment.

## Fix

A payer that is not resolved refuses the file, unless `--payer` or a UETR identifies it and the directory has nothing against that. The original amount is compared, and beside a TxId so is the EndToEndId. A transaction that states those may take one more search.

## Test

[`return_goes_to_a_bank_that_it_does_not_name`](../../../check/cases/return_goes_to_a_bank_that_it_does_not_name.py).
