# The printed `open` leaves a removed observer in the roster

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. After `recover --key`, the `open` that it printed could not remove an observer whose removal was lost.

## Cause

The printed command had `--key` only beside `--order`.

## Fix

It repeats every credential that `recover` was given.

## Test

`check/cases/printed_open_leaves_a_removed_observer_in_the_roster.py`.

## Cost

None.
