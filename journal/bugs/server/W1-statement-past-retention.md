# W1: a statement that ended past retention showed a false balance

**Status:** fixed.

## How it showed

A statement with `to_height` and no start, for a height that retention had since taken, answered with no entries and a balance of
22,999,000. The account had held 99,999,000 at that height.

## Cause

A statement with no start began at the oldest block that was kept, which lay after its end. The empty period was then given the balance
at its start. The same happened to any period that the caller itself gave with its start after its end.

## Fix

The default start is never later than the block after the end, so the read meets the expired block and fails with `too_old`.
A period that begins after its end, or after the block that follows the newest, fails with `invalid`.

## Test

`a_statement_that_ends_past_retention_or_before_it_begins_shows_no_balance` in `crates/cli/tests/api/history.rs`.

## Cost

An inverted period used to get an empty page, and now gets an error.
