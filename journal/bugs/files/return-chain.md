# A return that named its bank in RtrChain went to another

**Status:** partly fixed. A return that names no bank, UETR, amount or EndToEndId goes to the one retained payment with its TxId.

## How it showed

An independent test of the clients found it. Two banks used one TxId, and the first payment passed retention. Its return was paid to the second bank.

## Cause

Only `OrgnlTxRef/DbtrAgt` was read.

## Fix

Without that, `RtrChain/CdtrAgt` names the payer. The directory must list its BIC, unless `--payer` is given.

## What was tried or ruled out

Demanding a payer once any history is past retention would refuse sound returns on every older ledger.

## Test

[`return_past_retention_goes_to_another_bank`](../../../check/cases/return_past_retention_goes_to_another_bank.py).
[`return_by_transaction_id_alone_goes_to_another_bank.py`](../../../check/cases/return_by_transaction_id_alone_goes_to_another_bank.py) shows what is left, and is expected to fail.
