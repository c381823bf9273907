# The floor rose over an archive that could not be read

**Status:** fixed.

## How it showed

An independent test of the operator's tools removed a pack above the newest snapshot, and accepted the alarm. The floor rose again, every reader refused the archive, and a restarted archiver exited with 78.

## Cause

The floor asked only that no alarm stood. Nothing wrote a snapshot above the hole, and a start took the hole for the end of the archive.

## Fix

The floor rises only while a sealed snapshot joins the last executed block. An archiver that finds a hole writes a snapshot at once, and has it sealed. One that starts above a hole takes the cluster's snapshot, but only after the loss is accepted, since it then passes over blocks.
A pack that is damaged in every copy is set aside after its alarm, so that listings show the hole. A start now fetches such a pack again, where it used to fail for ever.

Restarting the session at each hole would have needed only one of the two ways. It was rejected, because blocks would go unexecuted while the alarm stood.

## Test

`check/cases/floor_rises_over_an_archive_that_cannot_be_read.py`, and `a_restarted_archiver_goes_on_above_lost_blocks` in `crates/cli/tests/archive/scrub.rs`.

## Cost

Each rise of the floor lists the packs since the sealed snapshot.
