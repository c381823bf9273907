# A repeated migration overwrote the last copy of history

**Status:** fixed.

## How it showed

An independent test of the migration killed `apply` and ran it again. 32 MiB of blocks that no other replica held were gone.

## Cause

The second run set the new history aside under the names that the first had given to the old one.

## Fix

Nothing is renamed or copied over a kept file: a name that is taken gets a number. That covers `format1-*` too. What an interrupted run left is set aside, where it used to be deleted. Recording the step in the fence was rejected, since a fence that 0.2.0 wrote must stay readable.

## Test

`check/cases/repeated_migration_overwrites_the_last_copy_of_history.py`, and `files_that_were_set_aside_before_are_not_replaced` in `crates/cli/tests/migrate/main.rs`.

## Cost

An interrupted run may leave a few spare files.
