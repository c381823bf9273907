# A call with a time as `since` outlasted its deadline

**Status:** fixed.

## How it showed

An independent test of the clients and files gave a time from a clock that was 20 s fast. A call with a deadline of 3 s slept for 20 s, and then paid.

## Cause

Both clients waited up to 30 s for the ledger's date, whatever their deadline.

## Fix

A wait that is longer than the deadline makes the call invalid at once, as one of over 30 s does. A file still waits 30 s for its date, which a first fix had cut short (`message_from_a_fast_clock_is_no_longer_awaited.py`).

## Test

`check/cases/python_call_with_since_outlasts_its_deadline.py`. The Rust client has the same change, with no test of its own.

## Cost

A shorter wait still comes on top of the deadline, so a call can take twice that.
