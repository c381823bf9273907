# A logbook with over 1,024 ranges paid a name that its copy had paid

**Status:** fixed.

## How it showed

An independent test of the known bugs gave a logbook over 1,024 ranges of used numbers. Its first name passed retention, and a standby with a copy of the file paid that name again.

## Cause

The ledger lists only a client's highest 1,024 ranges. The logbook ignored `truncated`, and sent the height of that check as `since`. That told the gateway that the name could not have been paid earlier, which the check had not shown.

## Fix

Both clients read the rest of the list. If a replica of 0.2.0 cannot give it, they send a `since` of 0. The gateway then finds the name's id, shows that it is new, or answers that it is too old.

## Test

[`logbook_with_many_gaps_misses_its_copy.py`](../../../check/cases/logbook_with_many_gaps_misses_its_copy.py).

## Cost

A check takes one read for every 1,024 ranges. The first fix read no further and always sent a `since` of 0, which [stopped such a logbook for ever](logbook-with-many-gaps-stops.md).
