# A restore no longer confirms the date

`long_blackout_misdates_payments.py` restored a backup that was three days old, and expected payments with no confirmation. That is [K35](../../bugs/consensus/wrong-clocks-carry-the-date-ahead.md) itself:
nothing in a backup tells an age of three days from a clock that is three days ahead.

The script now demands that the restored cluster refuses a payment, and then confirms the date. Its limits on the payments' dates and on the hold are unchanged.

A second reading is still to come.
