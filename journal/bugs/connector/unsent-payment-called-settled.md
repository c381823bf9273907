# A payment that was never sent was called settled

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. A hub asked for the status of its own `000123`, which had never arrived, and was told `settled`. Another bank had paid it a cent under that number.

## Cause

With no payer named, the lookup took payments in both directions, and the answer did not say whose it was.

## Fix

The member's own payment is meant. Only a UETR that it has not used can name a payment to it, and every answer names the payer.

## Test

[`unsent_payment_is_called_settled`](../../../check/cases/unsent_payment_is_called_settled.py).

## Cost

A payee that asks by a `TxId` must name the payer.
