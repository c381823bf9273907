# Claims by position paid a row twice, and refused a retry

**Status:** fixed, for up to 32 rows of a message.

## How it showed

An independent test of the clients and files exported paid messages again under their MsgId, with new ids. A row was paid twice after it had been refused once, after a like row was added above it, and after its text was corrected while it had no EndToEndId. So was a return with a new date. The retry of a refused second instalment was not sent.

## Cause

The nth like row owned the nth claim for ever, so an id that came later was never claimed. The name of a claim also held a return's date, and the text of a row with no EndToEndId.

## Fix

This was the [fourth fault](exported-again-a-day-later.md) of that mechanism, so it was replaced. Like rows share one list of claims, and each run adds the ids that the list lacks. An unpaid row refuses the file if a listed id has left the file and has not failed. The exception is a row that has the text of a failed payment, and of none that may be paid.

## What was tried or ruled out

A paid row whose text was corrected cannot be told from a new instalment that replaces it under the same MsgId. Both are refused, since a new MsgId pays the second.

## Test

In `check/cases`: `retried_row_is_paid_again_under_a_third_uetr.py`, `row_added_above_a_like_one_is_paid_again.py`, `corrected_text_without_an_end_to_end_id_is_paid_again.py`, `return_exported_again_a_day_later_is_paid_again.py` and `refused_second_instalment_cannot_be_tried_again.py`.

## Cost

A sender that repeats a MsgId and gives no EndToEndId is refused for equal parties and amounts, whatever the text. A list is read in order, and holds at most 64 ids. A claim now has a digest of the text; no release has made the older form.
