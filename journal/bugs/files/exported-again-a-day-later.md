# A message that was exported again a day later was paid again

**Status:** fixed.

## How it showed

An independent test of the clients and files sent a paid pain.001 again under its MsgId, with new UETRs and a later `ReqdExctnDt`.

## Cause

The claim of a row's id was named by its date and remittance text too.

## Fix

It is named without the date and the remittance text, and like rows are counted off.

A first fix counted nothing. An independent test of it had the second of two instalments paid again, since both shared one claim (`second_instalment_with_a_new_uetr_is_paid_again.py`). Its repair put the text back too, which let a corrected text pay again (`corrected_text_with_a_new_uetr_is_paid_again.py`).

## Test

`check/cases/message_exported_again_a_day_later_is_paid_again.py`.

## Cost

A standing order that uses one MsgId and one reference for every month is refused, until it has a new MsgId.
