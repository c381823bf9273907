# A message was paid again once its rows had other ids

**Status:** fixed. [A name now stands for one list of rows](../../decisions/names-of-files.md).

## How it showed

An independent test of the clients found it. A message kept its MsgId, and its later rows gained or lost their UETRs, or all got new ones.

## Cause

Only the first row's kind of id was claimed.

## Fix

Up to 32 rows claim the id itself, under a name made from the MsgId and the row. They are chosen by the hash of that name, so sorting changes nothing. A claimed id that has left the file refuses it, unless the ledger refused that payment. Each claim costs a search and a request.

## What was tried or ruled out

The manual of 0.2.0 makes a second offer by changing only a message's UETR, so offers were at first exempt. Their payee could then accept both. Now an offer may change its id only once it has ended, which `offers_with_new_uetrs_are_made_again.py` shows.

Refusing a new id after an acceptance too was built, and held. It was taken out, because that manual's example does just this, and means a second payment. A message that is exported again by mistake has the same bytes.
`only_an_offer_that_has_failed_is_made_again.py` is therefore expected to fail.

A claim for every row would halve a member's rate.

## Test

[`message_whose_later_rows_gain_uetrs_is_paid_again`](../../../check/cases/message_whose_later_rows_gain_uetrs_is_paid_again.py) and [`message_with_regenerated_ids_is_paid_again`](../../../check/cases/message_with_regenerated_ids_is_paid_again.py).

## What a test of the exemption found

It also let through a renumbered `TxId`, and a transfer with `--settle`. It now covers only an offer with a UETR, whose old id no row has.
The tests are `renumbered_accepted_offer_is_paid_again.py` and `accepted_offer_is_settled_again_under_a_new_uetr.py`.
