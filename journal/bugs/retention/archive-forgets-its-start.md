# An archive that lost the record of its start forgot its history

**Status:** fixed.

## How it showed

An independent test of the operator's tools removed that one object. The archiver recorded the present floor in its place, and a move left all older blocks behind.

## Cause

An archive without the record was taken for a new one.

## Fix

The record is derived from the lowest pack or snapshot. Unless that is block 1, an alarm says that earlier blocks may be lost too. A record that 0.2.0 wrote too high is lowered in the same way.

## Test

`check/cases/archive_that_loses_its_start_forgets_its_history.py`.

## Cost

A few more listings at each start and scrub.
