# An observer that followed a promoted voter could not start

**Status:** fixed.

## How it showed

An independent test of the core added an observer with `--source 7`, and it exited on the settings that the command had written.

## Cause

The command left out the key and address of any present voter, while the settings list only the founders.

## Fix

It leaves them out only for a founder. Any other source must have a lower id than the observer, so that no circle forms once that source is released. The errors now say so.

## Test

[`observer_that_follows_a_promoted_voter_cannot_start.py`](../../../check/cases/observer_that_follows_a_promoted_voter_cannot_start.py) fails on 0.2.0, and holds now.

## Cost

There is none.
