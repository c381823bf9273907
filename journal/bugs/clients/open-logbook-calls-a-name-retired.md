# An open logbook called a new name retired

**Status:** fixed.

## How it showed

An independent test of the clients retired a logbook's client number while the logbook was open. A new name then raised `Retired`, which permits paying it under another number, although a copy of the file may have paid it.

## Cause

Only the opening looked for a retirement. A retired client has no ranges, so every later check found that the file agreed with the ledger.

## Fix

Both clients remember how many names the file held when the ledger last showed it to be current. After a retirement, a later name is not sent. It gets its recorded outcome, or the error that means unknown.

## Test

[`open_logbook_calls_a_new_name_retired.py`](../../../check/cases/open_logbook_calls_a_new_name_retired.py).

## Cost

None.
