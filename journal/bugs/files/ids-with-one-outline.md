# A new id with an old one's outline was refused

**Status:** fixed for rows whose plain references differ. Others cannot be told from a file that was saved in another language.

## How it showed

An independent test of the fixes to files paid the ids `SEP-001` and `SET-001` with equal parties and amounts. The second file was refused.

## Cause

The claim that guards against a spreadsheet's respelling takes both for one month.

## Fix

Two rows are two payments if their references differ, and no spreadsheet or encoding can have changed either.

## Test

`check/cases/next_id_with_the_same_outline_is_refused.py`.

## Cost

A row whose id is respelt and whose reference is also changed by hand is paid again.
