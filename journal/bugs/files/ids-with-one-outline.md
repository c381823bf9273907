# A new id with an old one's outline is refused

**Status:** fixed. [A name now stands for one list of rows](../../decisions/names-of-files.md).

## How it showed

An independent test of the fixes to files paid the ids `SEP-001` and `SET-001` with equal parties and amounts. The second file was refused.

## Cause

The claim that guards against a spreadsheet's respelling takes both for one month.

## Fix

None stands.

## What was tried or ruled out

Rows whose plain references differ were taken for two payments. A second test showed that this paid a row twice if its reference was corrected in the spreadsheet that respelt its id. That is worse than a refusal, so it was undone.

No fix is possible. One sender pays `OUT-27` with the reference `Deposit`, and then owes an equal `OCT-27` for `Rent`. Another pays the same first row, corrects its reference, and saves it in a spreadsheet that translates the month. Their ledgers and second files are the same, and only the first wants a payment. A message id cannot part them, since it is no part of a row that has its own id.

## Test

`check/cases/next_id_with_the_same_outline_is_refused.py` is expected to fail. `resaved_id_beside_a_corrected_reference_is_paid_again.py` guards the next attempt.

## Cost

None.
