# A message id past retention barred every later file

**Status:** fixed.

## How it showed

An independent test of the fixes sent each month's list of plain ids under one `--message-id`, and raised the floor.

## Cause

The lasting table of ids still had the name's claim, which could no longer be read. This came with that table, and was in no release.

## Fix

A file whose rows all have plain ids goes on without that claim. Any other is still refused.

## Test

`check/cases/name_past_retention_bars_every_later_file.py`.
