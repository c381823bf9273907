# An answer that repeated its offer was refused

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. A reference that ended in a space made the whole pacs.002 fail, with other banks' offers in it.

## Cause

The message had the details' `EndToEndId`, and the answer's was compared with the ledger's reference.

## Fix

The check takes the label that the message had, or the reference. A recall's false amount is left out for the same reason.

## Test

[`answer_that_repeats_its_offer_is_refused`](../../../check/cases/answer_that_repeats_its_offer_is_refused.py). The property test [`whatever_the_connector_writes_leads_back_to_its_payment`](../../../check/cases/whatever_the_connector_writes_leads_back_to_its_payment.py) guards the whole class.

## Cost

None.
