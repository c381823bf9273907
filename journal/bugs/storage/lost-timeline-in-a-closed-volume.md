# A lost timeline's file entered a closed volume

**Status:** fixed.

## How it showed

An independent case, `file_of_a_lost_timeline_enters_a_closed_volume`, copied segments of a replica's lost disk over those of the same names. The replica served the lost timeline's headers.

## Cause

A start takes a closed volume's heads for its files. The repair then checked only the file's salt, which the lost disk shares. A file with the same heights and offsets needed no repair at all, and was simply read.

## Fix

Each file of such a volume is compared with its head when the process first uses it. One that does not fit is salvaged only if it has no block that contradicts the listed last one, and at least one of that block's timeline.
Otherwise the replica stops, and its next start checks the whole volume.

Checking every file at the start would undo the volumes. Stopping for every damaged last block would turn ordinary decay into an outage.

## Test

`a_file_of_a_lost_timeline_is_neither_read_nor_salvaged`, with and without the same offsets.

## Cost

Two opens and three small reads, once for each old segment that a process uses. If damage takes all of a segment's blocks from after a recovery, and leaves earlier ones, the replica stops once, and repairs it at the next start.
