# K49: A migrated ledger of over 100,000 positions cannot close a day

**Status:** open. Its test is expected to fail.

## How it showed

A review of stalls and pacing found it by reading.

## Cause

A close records every position with its block, which must fit the 16 MiB in which it is sent to a backup or an archive. Release 0.1.0 had no bound on positions.

## Fix

None is made.

## What was tried or ruled out

A close that spans blocks needs a cursor in the globals and a new form of a day in the history. That changes the formats of snapshots and backups, and has not been attempted.

## Test

`a_migrated_ledger_of_any_size_can_close_a_day`.
