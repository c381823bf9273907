# An accepted offer was called never paid at the floor

**Status:** fixed.

## How it showed

A check of the connector while the floor rose found it. With the floor between an offer and its acceptance, `kestrel file incoming ID` said that nothing had been offered or paid.

## Cause

The command ignored that its search was truncated.

## Fix

It says that the message is past retention, and names the command that shows what is left. The stream still gives such an end the ledger's id as its `TxId`, since the payer's text is gone.

## Test

[`accepted_offer_is_called_never_paid_at_the_floor`](../../../check/cases/accepted_offer_is_called_never_paid_at_the_floor.py).

## Cost

None.
