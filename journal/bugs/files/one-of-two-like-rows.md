# A message without one of two like rows was refused

**Status:** fixed.

## How it showed

An independent test of the fixes sent a paid message again without the first of two like rows.

## Cause

Like rows share a claim, which holds the first one's id.

## Fix

A row that is recorded under its own id has not changed its id.

## Test

`check/cases/message_without_one_of_two_like_rows_is_refused.py`.
