# The archiver slept through a quick recovery

**Status:** fixed.

## How it showed

An independent test of the known bugs and leads paused it until the new timeline had just the height of the archive's end. It then stored nothing for 40 s, and was called healthy.

## Cause

An empty page of blocks was taken to mean an idle ledger.

## Fix

After an empty page, the archiver compares the cluster's header at that height with its own.

## Test

`check/cases/archiver_sleeps_through_a_quick_recovery.py`.

## Cost

One more small call for each poll of an idle ledger. It adds no block.
