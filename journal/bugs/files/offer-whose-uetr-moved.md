# A row whose offer is open under another UETR is reported as rejected

**Status:** open.

## How it showed

An independent test of the fixes to files moved the UETRs of a pacs.008 between its rows.

## Cause

[The search for moved rows](renumbered-paid-row-is-rejected.md) reads only the statement, which has no open offers.

## Fix

None has been tried.

## Test

`check/cases/open_offer_whose_uetr_moved_is_reported_as_rejected.py` is expected to fail.

## Cost

None.
