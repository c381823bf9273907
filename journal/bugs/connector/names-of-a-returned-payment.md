# A return did not name its payment as its reader knew it

**Status:** fixed.

## How it showed

A hub that was written from the manual alone met it. A return or a refusal that was sent under the event's `id` held nothing that the payer had sent. Each bank was referred to the other's `MsgId`. A return's entry in a statement had no `EndToEndId`, `TxId` or party.

## Cause

Returns and notices passed on their sender's word, and a statement read only a payment's own elements.

## Fix

The reader's connector [looks the payment up](../../decisions/naming-a-payment.md#naming-an-earlier-payment), and writes its names. A statement does so for returns to the account, and takes the parties from `OrgnlTxRef` if there is no `RtrChain`.

## Test

[`return_by_the_events_id_names_no_payment_of_the_payer`](../../../check/cases/return_by_the_events_id_names_no_payment_of_the_payer.py), [`return_names_a_message_that_its_reader_never_had`](../../../check/cases/return_names_a_message_that_its_reader_never_had.py), [`statement_shows_a_return_without_its_payments_references`](../../../check/cases/statement_shows_a_return_without_its_payments_references.py), and `a_lost_block_does_not_keep_returns_from_the_stream` in [`inbox.rs`](../../../crates/cli/tests/client/inbox.rs).

## Cost

A return, a recall or a refusal of a payment that the connector has forgotten takes a search.
