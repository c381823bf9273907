# A copy of the archive counted as complete before it was checked

**Status:** fixed.

## How it showed

An independent test of the operator's tools saw `status` say healthy for 12 s while a copy was empty. `archive --once` exited with 0 after a failed listing had left a new copy unfilled.

## Cause

The copies were incomplete only once a flaw had been seen. A scrub that had not begun, or was cut short, had seen none.

## Fix

The copies are incomplete from the start of each session, and after each failed scrub, until a pass ends without a flaw. The report says why a pass failed. A slow pass that fails is repeated after ten minutes, where it used to wait a day.

## Test

`check/cases/status_says_healthy_while_a_copy_is_empty.py` and `check/cases/archive_once_succeeds_and_leaves_a_new_copy_unfilled.py`.

## Cost

`status --archiver` is degraded after each start, until the archiver has executed the blocks since its last snapshot and compared the listings.
