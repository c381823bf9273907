# A row whose offer is open under another UETR is reported as rejected

**Status:** fixed.

## How it showed

An independent test of the fixes to files moved the UETRs of a pacs.008 between its rows.

## Cause

[The search for moved rows](renumbered-paid-row-is-rejected.md) reads only the statement, which has no open offers.

## Fix

The open offers are searched too. They are read before the statement, so that one which is accepted meanwhile is not missed.

## Test

`check/cases/open_offer_whose_uetr_moved_is_reported_as_rejected.py`.

## Cost

A run with an offer in conflict lists the open offers.
