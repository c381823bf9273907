# Past retention, an answer reached another bank's payment

**Status:** fixed.

## How it showed

A check of the connector while the floor rose found it. Once the floor had passed one bank's `000123`, a repeated pacs.002, a camt.029 and `kestrel return` all reached another bank's.

## Cause

A search with no payer took one match for the only one, although it had not seen all history.

## Fix

Once history is past retention, an id that is no UETR needs its payer, in the Rust and Python clients too. A camt.029 then takes it from its assignee. A pacs.002 needs none if it was made within the retained history, which then has the end of any offer that it has answered. While the floor is under two hours old, the open offers are checked as well.

## Test

[`answer_past_retention_reaches_another_banks_payment`](../../../check/cases/answer_past_retention_reaches_another_banks_payment.py).

## Cost

`kestrel return` and `received` need the payer for such an id once the floor has risen. Asking that of every pacs.002 was rejected, since SEPA's answers have no UETR and often no agent.
