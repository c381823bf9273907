# K16: A file was paid again while the floor rose

**Status:** fixed.

## How it showed

It was a known issue, and an independent test reproduced it. 1,000 rows were paid 2,000 times.

## Cause

A file from the newer half of the history named no `since`.

## Fix

Every row names the height below the floor. If one is too old, the run reads the floor, checks the date again and goes on.

## What was tried or ruled out

A `since` taken from the file's date would hide the first run of a file that was exported again.

## Test

[`file_is_paid_again_while_the_floor_rises`](../../../check/cases/file_is_paid_again_while_the_floor_rises.py).
