# Observers that lack the rules are promoted

**Status:** open.

## How it showed

An independent test of the fixes promoted two observers of 0.2.0 within 0.1 s of activating rules 3. They exited, and nothing settled.

## Cause

The leader counts an observer's readiness from before the activation, and that word names no rules.

## Fix

None has been tried. Upgrading those replicas ends the stall.

## Test

`check/cases/observers_that_lack_the_rules_are_promoted.py` is expected to fail.
