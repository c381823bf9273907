# A repeated recall was too old once its payment was

**Status:** fixed.

## How it showed

A check of the connector while the floor rose found it. The repeat of a retained recall or refusal got 409 after the floor had passed the payment.

## Cause

A notice always needed its payment, to learn the two members.

## Fix

If the payment cannot be found, or is no longer the only one, the notice that is recorded under the same id gives them.

## Test

[`retained_recall_is_too_old_once_its_payment_is`](../../../check/cases/retained_recall_is_too_old_once_its_payment_is.py).

## Cost

None.
