# C3: A payment that was kept without its mark passed for a copy's own

**Status:** fixed.

## How it showed

A recovery lost the standby's payment, and the active copy paid an invoice under that number. A second recovery kept a deposed leader's log, which held that payment but neither its binding nor the mark.
The standby opened, and paid the invoice again. Unlike the [known forms](W3-two-holders.md#what-remains), this takes no retention. The same log refuses an honest logbook that has no copy. This was run on the stand-in ledger.

## Cause

Without the mark, the standby's old star counts and the active copy's does not.

## Fix

[The fence names a height too](W3-two-holders.md#a-deposed-leaders-log-that-passed-for-a-copys-own), which keeps a payment out of a log that lacks its mark or binding.

## Test

`test_a_payment_that_is_kept_without_its_mark_is_not_made_by_the_copy`. The Python tests are in `clients/python/tests/test_marks.py`.
