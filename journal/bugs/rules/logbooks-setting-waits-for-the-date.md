# A logbook cannot suspend a member while the date is in doubt

**Status:** fixed.

## How it showed

After a blackout of three days, an independent test of the core had the operator's logbook suspend a member before it confirmed the date. The command was mistimed until its deadline.

## Cause

Under rules 5 a logbook gives each setting an id. A signed id had to be dated within a minute of the ledger's date, which was three days behind.

## Fix

A setting of the operator's that has a number is never mistimed. The date only prevents a replay once the id is forgotten, and the number does that for ever.

## Test

`logbook_cannot_freeze_while_the_date_is_in_doubt.py` holds.
