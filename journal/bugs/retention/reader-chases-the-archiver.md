# A reader never opened a busy archive

**Status:** fixed.

## How it showed

An independent test of the operator's tools ran `archive status` while packs were written faster than they could be listed. It did not end.

## Cause

Each newer pack looked like the sign of a loss, so the reader listed again.

## Fix

It first reads how far the archive has been whole, and looks for a loss only up to there.

## Test

`check/cases/reader_never_catches_up_with_a_busy_archive.py`.

## Cost

One more listing.
