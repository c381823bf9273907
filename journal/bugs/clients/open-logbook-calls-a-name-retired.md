# An open logbook called a new name retired

**Status:** fixed.

## How it showed

An independent test of the clients retired a logbook's client number while the logbook was open. A new name then raised `Retired`, which permits paying it under another number, although a copy of the file may have paid it.

## Cause

Only the opening looked for a retirement. A retired client has no ranges, so every later check found that the file agreed with the ledger.

## Fix

Both clients remember how many names the file held when the ledger last showed it to be current. After a retirement, a later name is not sent. It gets its recorded outcome, or the error that means unknown.
Such a name is in the file by then. So a later opening takes it for one of its own, and the ledger answers for it by its id.

## Test

[`open_logbook_calls_a_new_name_retired.py`](../../../check/cases/open_logbook_calls_a_new_name_retired.py), and `a_logbook_that_is_retired_while_open_calls_a_new_name_unknown` for Rust.

## Cost

None.
