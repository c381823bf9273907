# A message that gained UETRs was paid again

**Status:** fixed for up to 32 rows of a message. A transaction that loses its UETR in a new message is still paid again.

## How it showed

An independent test of the clients and files sent a paid message again with UETRs and a corrected amount. It also sent a paid TxId in a new message, with a UETR.

## Cause

A message whose rows all have ids did not read its MsgId's claim. And a payment under the bare TxId was passed over if that had a claim.

## Fix

Such a message is refused if its MsgId was claimed for its payer's rows without ids. A transfer whose TxId has claimed the same parties, text and date is not sent again.

At first the claim was passed over if the first row was recorded. An independent test of that paid a later row again (`corrected_row_that_gains_the_last_uetr_is_paid_again.py`), so all must be.
With a new date, a TxId that gained a UETR was still paid again (`transaction_id_that_gains_a_uetr_a_day_later_is_paid_again.py`). It has the same bytes as the next equal payment of a bank that repeats its TxIds and has just begun to send UETRs, so no answer suits both. The claim is now compared with the 21 dates before too. A monthly payment passes, and a daily or weekly one with the same TxId, parties, amount and text needs a new TxId.

## Test

`check/cases/corrected_message_that_gains_uetrs_ignores_its_claim.py` and `transaction_id_that_gains_a_uetr_is_paid_again.py`.
`transaction_id_that_gains_a_uetr_a_month_later_is_paid_again.py` shows what is left, and is expected to fail.

## Cost

One or two more searches for each message.
