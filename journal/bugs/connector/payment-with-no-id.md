# A payment with no id was returned as another bank's

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. A numbered transfer had another bank's `TxId` in its details. The pacs.004 that repeated it undid that bank's payment.

## Cause

A `TxId` was checked only against an id, and passed unchecked where there was none.

## Fix

Such a payment has no `TxId` outside `SplmtryData`. Its agent is also checked against the accounts of the ledger's BICs.

## Test

[`payment_with_no_id_is_returned_as_another_banks`](../../../check/cases/payment_with_no_id_is_returned_as_another_banks.py). The property test [`whatever_the_connector_writes_leads_back_to_its_payment`](../../../check/cases/whatever_the_connector_writes_leads_back_to_its_payment.py) guards the whole class.

## Cost

None.
