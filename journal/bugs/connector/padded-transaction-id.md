# A padded TxId had another offer accepted

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. A payer offered 0.01 as `T-1`, and 50,000.00 as `T-1` with a space after it. The hub accepted the large one by repeating its names, and was told ACSC. The cent moved.

## Cause

The writer checked the `TxId` as it stood, and the reader trims it.

## Fix

`Labels` gives each identifier in the form in which it is read back, and checks that form against the payment's id. Every writer takes its names from there, including the statement, which checked none.

## Test

[`padded_transaction_id_has_another_offer_accepted`](../../../check/cases/padded_transaction_id_has_another_offer_accepted.py). The property test [`whatever_the_connector_writes_leads_back_to_its_payment`](../../../check/cases/whatever_the_connector_writes_leads_back_to_its_payment.py) guards the whole class.

## Cost

None.
