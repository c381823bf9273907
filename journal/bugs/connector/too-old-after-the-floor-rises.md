# New instructions were called too old after the floor had risen

**Status:** fixed.

## How it showed

An independent test of the clients found it. Thousands of 20,000 new transfers got 409 after 20 s. So did a single one if an outage followed, and 11 of 314 new files while the floor kept rising.

## Cause

Each instruction that bounced read the floor for itself, and a failed read counted as too old. Two other reads passed on the error of a header that the floor had just overtaken.

## Fix

The runs of one sender share one read of the floor, which later ones use at once. A failed read is *not yet known*, in Python's `pay_batch` too. The first retained header is read again if the floor passes it.

## Test

`client/express.rs` counts the reads and makes one fail, and [`new_file_is_too_old_while_the_floor_rises`](../../../check/cases/new_file_is_too_old_while_the_floor_rises.py) has the files. Python's change has no test of its own.

## Cost

None.
