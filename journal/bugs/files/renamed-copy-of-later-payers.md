# A renamed pain.001 without its first payer's rows was paid again

**Status:** fixed. That holds for originals that this release has sent or repeated.

## How it showed

A [review](../../reviews/check-of-release-0-4.md) found it by reading.

## Cause

The claim of a name shows only the first payer, so a copy of the other payers' rows passed for another customer's message.

## Fix

A message now binds each of its payers to its name, by the claim that a renamed one already made for its first.

## Test

[`renamed_copy_without_its_first_payer_is_paid_again`](../../../check/cases/renamed_copy_without_its_first_payer_is_paid_again.py).

## Cost

One more trip, and one claim for each further payer, if a message has several.
