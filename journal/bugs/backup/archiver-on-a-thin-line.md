# The archiver never uploaded over a thin line

**Status:** fixed for lines of at least 6 Mbit/s, which by arithmetic carry five packs within the limit.

## How it showed

An independent test of the operator's tools gave the archiver a line that carried a pack in 40 s. It sent that pack again and again.

## Cause

The S3 library gave each request up after 30 s, although the archive's own limit is 120 s.

## Fix

A call to a bucket has 30 s, and a second more for each 128 KiB, up to 120 s.

A first fix gave every call 120 s. An independent test of it showed that a hanging bucket then held up the sound copies (`hung_bucket_stops_the_sound_copy_of_the_archive.py`).

## Test

`check/cases/archiver_never_uploads_over_a_thin_line.py`.

## Cost

With full packs, a bucket that hangs holds up the other copies for 120 s, and not 30.
