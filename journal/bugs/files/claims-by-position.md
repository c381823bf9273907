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

## What a test of the fix found

An independent test got three second payments and one refusal from the shared list. Each is fixed, and has a case.

| Case | Cause | Now |
|---|---|---|
| `renumbered_like_row_of_a_message_is_paid_again.py` | A claimed id counted as kept although another row had taken it. | It is not kept if its text has moved to a row with a new id. |
| `gap_in_the_claimed_ids_hides_a_paid_row.py` | A withheld row left its slot free, and a reader stopped there. | Slots go only to rows that are sent. |
| `paid_row_with_a_refused_rows_text_is_paid_again.py` | One failed claim excused every row with its text. | There must be a failed claim for each. |
| `offer_in_conflict_cannot_take_a_new_uetr.py` | Another payment under the claimed id passed for the row's own. | One with another amount counts as failed. |

It also saw, once, that of two equal offers the rejected one could not be made again alone. That was before accepted offers were exempted again.

A test of these repairs found that only 32 rows have claims, so a retry of more like rows is refused if another was paid. `many_refused_like_rows_cannot_be_tried_again.py` is expected to fail.
Excusing them would reopen the second payment for large groups, which is worse.
