# A repeat missed a copy that an earlier command had just paid

**Status:** fixed. A race with a command that is still running stays a stated limit.

## How it showed

A [review](../../reviews/check-of-old-payments-and-tokens.md) found it by reading.

## Cause

The connector looked for old payments up to the place of the message's claim, and a repeat gets the place of the first attempt's.

## Fix

A claim at or below the connector's earlier token shows a repeat, which then looks up to the present.

## Test

[`repeat_at_a_connector_pays_what_was_just_paid`](../../../check/cases/repeat_at_a_connector_pays_what_was_just_paid.py).

## Cost

A repeated message takes one more linearizable read, which concurrent ones share.
