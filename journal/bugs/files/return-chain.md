# A return that named its bank in RtrChain went to another

**Status:** fixed. Once any history is past retention, a return must name its UETR or its payer.

## How it showed

An independent test of the clients found it. Two banks used one TxId, and the first payment passed retention. Its return was paid to the second bank.

## Cause

Only `OrgnlTxRef/DbtrAgt` was read.

## Fix

Without that, `RtrChain/CdtrAgt` names the payer. The directory must list its BIC, unless `--payer` is given.

## What was tried or ruled out

Demanding a payer once any history is past retention would refuse sound returns on every older ledger. So it is demanded only of a return that states nothing but a TxId. Such a return needs `--payer` there, unless it is a repeat.

## Test

[`return_past_retention_goes_to_another_bank`](../../../check/cases/return_past_retention_goes_to_another_bank.py).
[`return_by_transaction_id_alone_goes_to_another_bank.py`](../../../check/cases/return_by_transaction_id_alone_goes_to_another_bank.py) shows the bare TxId.
`return_of_an_equal_amount_goes_to_another_bank.py` shows what is left, and is expected to fail.
