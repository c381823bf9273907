# A new id with an old one's outline is refused

**Status:** open.

## How it showed

An independent test of the fixes paid the ids `SEP-001` and `SET-001` with equal parties and amounts. The second file was refused.

## Cause

The claim that guards against a spreadsheet's respelling takes both for one month.

## Fix

None has been tried.

## Test

`check/cases/next_id_with_the_same_outline_is_refused.py` is expected to fail.
