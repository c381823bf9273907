# A return or a recall was sent again under the hash of its text

**Status:** fixed, for the commands and the libraries. A client that makes no claims, as over bare gRPC, can still repeat one.

## How it showed

It was known from the design of the [aliases](../../decisions/aliases.md). A connector returned part of a payment under a text, and `kestrel return --id` with that text's hash returned it again.

## Cause

Such a text is unique only within its payment, so the connector claims nothing under its bare hash.

## Fix

The connector and files claim the id that the return would have if the hash were its UUID. The commands and the libraries claim that id for any UUID, so the second of the two gets a conflict.

## Test

[`return_under_a_hash_repeats_a_connectors`](../../../check/cases/return_under_a_hash_repeats_a_connectors.py).

## Cost

One more claim, and so one more trip, for a return or a notice with a text.
