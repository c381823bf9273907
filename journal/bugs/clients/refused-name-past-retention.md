# A refused name became too old

**Status:** fixed for a ledger that has never been recovered or restored. On another, a copy may have paid the name, so `too old` is true.

## How it showed

An independent test of the clients and files submitted a logbook's refused name again after the floor had passed it. It was too old.

## Cause

Both clients gave the lookup's error before they looked at the file.

## Fix

They give the refusal that the file holds.

## Test

`check/cases/refused_name_is_too_old_past_retention.py`. The Rust client has the same change, with no test of its own.

## Cost

None.
