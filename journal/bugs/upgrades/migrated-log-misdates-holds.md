# The migrated log misdated the holds of old blocks

**Status:** fixed.

## How it showed

An independent test of the migration could not explain the old verdicts of holds from `ReadLog`.

## Cause

The log gave each block's own time as `holds_from_us`.

## Fix

A block of rules 1 gives the time with which it was executed.

## Test

`check/cases/migrated_log_misdates_the_holds_of_old_blocks.py`.

## Cost

None.
