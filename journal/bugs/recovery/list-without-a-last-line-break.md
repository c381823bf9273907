# A list without its last line break swallowed the next revocation

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it.

## Cause

The entry was appended to the last line, which was then passed over.

## Fix

Each list beside the profile ends an open line before it adds to it.

## Test

`check/cases/list_without_a_last_line_break_swallows_a_revocation.py`.

## Cost

None.
