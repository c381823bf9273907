# The archiver never uploaded over a thin line

**Status:** fixed for lines of at least 6 Mbit/s, which by arithmetic carry five packs within the limit.

## How it showed

An independent test of the operator's tools gave the archiver a line that carried a pack in 40 s. It sent that pack again and again.

## Cause

The S3 library gave each request up after 30 s, although the archive's own limit is 120 s.

## Fix

The library has the archive's limit.

## Test

`check/cases/archiver_never_uploads_over_a_thin_line.py`.

## Cost

A bucket that hangs is noticed after 120 s, and not 30.
