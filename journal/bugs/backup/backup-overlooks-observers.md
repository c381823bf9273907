# A backup left out a block that an observer held

**Status:** fixed.

## How it showed

An independent test of the operator's tools damaged one block on every voter, and backed up with `--accept-missing`.

## Cause

It asked only the voters.

## Fix

It asks the profile's observers too.

## Test

`check/cases/backup_leaves_out_a_block_that_an_observer_holds.py`.

## Cost

An observer that is down delays each gap by the deadline, as a voter does.
