# An observer of a migrated ledger called header 0 too old

**Status:** fixed.

## How it showed

An independent test of the migration got that header from the voters, and `too old` from an observer.

## Cause

The genesis was copied without the file beside it that holds that header.

## Fix

Both are copied.

## Test

`check/cases/observer_of_a_migrated_ledger_calls_the_first_header_too_old.py`.

## Cost

An observer that 0.2.0 added needs `genesis.snapshot.first-header` copied by hand.
