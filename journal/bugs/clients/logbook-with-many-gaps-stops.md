# A logbook with over 1,024 ranges never paid again

**Status:** fixed. No release had it.

## How it showed

An independent test of the fixes had a recovery lose 2,200 names, of which half were refused, on a ledger whose oldest history was past retention. Once the logbook had over 1,024 ranges, every unpaid name was too old.

## Cause

[An earlier fix](logbook-with-many-gaps.md) sent a `since` of 0 whenever the list of ranges was cut short. The guess was that filling the gaps would end this. But the requests that fill them had the same `since`.

## Fix

`GetClient` takes `below`, and both logbooks read every page before they send. They name the first page's height as `since`. A range only grows, so the later pages hold all that was used by then. A recovery or a retirement between two pages starts the reading again.

| Other option | Why not |
|---|---|
| Send no `since` | A name that a copy paid below the floor could be paid again. |
| Give all ranges in one answer | A client may have millions, and execution waits while they are read. |

## Test

[`logbook_with_many_gaps_never_pays_again.py`](../../../check/cases/logbook_with_many_gaps_never_pays_again.py), `test_used_ranges_may_change_between_their_pages`, and `a_logbook_with_many_gaps_goes_on_and_its_copy_is_stopped` for Rust.

## Cost

Each check takes one read for every 1,024 ranges. A replica of 0.2.0 ignores `below`, so a logbook that asks one still sends a `since` of 0, and may have to wait for its upgrade.
