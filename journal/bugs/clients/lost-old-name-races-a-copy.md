# An old name that a recovery lost is paid twice if a shorter copy pays it at the same time

**Status:** fixed. Such a name is never sent again, and its outcome is reported as unknown.

## How it showed

The logbook's random stories found it in 2 of the 1,500 that begin with files of release 0.1.0. It has been shown only against the model of the ledger.
A recovery loses an old name's payment and its binding. A converted file checks the ledger and sends the name again. Before that arrives, an older copy that lacks the name pays it under another number. Both settle.

## Cause

The conversion recorded that the name has no id, so it is sent again without one, and only an id joins payments under different numbers.

## Fix

None. Sending the id would join them. But the file must then record that, or its checksums would differ from the ledger's, and a client of 0.2.0 could not read such a line. That was reasoned, and not tried.

## Test

`test_a_lost_old_name_is_paid_once_while_a_shorter_copy_pays_it_too` holds, and so do the two random stories that met this bug.
