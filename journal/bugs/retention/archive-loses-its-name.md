# The floor rose over an archive that had lost its name

**Status:** fixed.

## How it showed

An independent test of the operator's tools removed the object under `cluster/`. Readers found no archive, while the archiver was healthy and raised the floor.

## Cause

Only a start of the archiver wrote that object, and a scrub visits only what is listed.

## Fix

It is written again with the other lost records, at each flush interval and before the floor rises.

## Test

`check/cases/floor_rises_over_an_archive_that_lost_its_name.py`.

## Cost

One more listing each time.
