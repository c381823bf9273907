# An archive that lost its timeline restored the old ledger

**Status:** fixed.

## How it showed

An independent test of the operator's tools removed the one object under `timelines/`. The floor went on rising, `audit` said sound, and `restore` gave the ledger of before the recovery.

## Cause

Without the record, readers took the first timeline for the newest, and passed over the later packs. The archiver repaired only records that some copy still listed.

## Fix

A reader compares the recorded timelines with the terms in the names of the packs. If a pack is of a later timeline, the profile must supply that, or the archive is refused.

The archiver writes a lost record again at its start, at each flush interval and before each rise of the floor. `archive scrub` does so from the profile. A new record is numbered after the highest one, since a count would repeat a number once an earlier record is lost.

## Test

`check/cases/archive_that_loses_its_timeline_restores_the_old_ledger.py`.

## Cost

A reader lists the packs above the newest snapshot once more. It does not list the whole archive. So with an old profile it misses an unrecorded timeline that ends in an earlier directory of packs than that snapshot.
