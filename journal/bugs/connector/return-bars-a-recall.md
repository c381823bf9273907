# A return under its payment's id barred every recall

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. After the payee had returned a cent under the payment's own UETR, each recall and each request for a status got 422, even with the payer named.

## Cause

A search also gives a payment's returns, and the lookup never compared their payer with the one that was named.

## Fix

[The one lookup](../../decisions/naming-a-payment.md) keeps only the named payer's payment. `kestrel file incoming` had the same fault.

## Test

[`return_under_its_payments_id_bars_every_recall`](../../../check/cases/return_under_its_payments_id_bars_every_recall.py).

## Cost

None.
