# A start loaded all ids into memory, or opened every segment

**Status:** fixed.

## How it showed

Two independent cases. In `start_that_builds_the_index_loads_all_ids_into_memory`, a start without its files of ids took 21 bytes for each retained id. In `start_opens_every_segment_while_ids_are_few`, every start opened each segment that had an id.

## Cause

A start loaded 256 segments at a time, whatever they held, and was bounded only by the entries that it added. No file was written until a million ids were pending, from however many segments.

## Fix

A round takes segments up to 64 MiB of their indexes. The whole start is also bounded by the entries that it reads, which covers one lost file among many. The background loader does the rest.
All files are also swept once 256 segments with ids have been sealed, or one for each 65,536 stored ids if that is more.

A round that stops by a shared count of entries was ruled out, since it overshoots by a segment for each thread. A fixed 256 segments between sweeps would have swept a large ledger six times as often, by calculation.

## Test

`a_start_leaves_most_of_a_lost_index_of_ids_for_later` and `a_start_reads_the_ids_of_few_segments_although_each_has_few`, which count reads.

## Cost

A usual start at the daily peak has about ten times as many rounds, by calculation. That was not timed. The further sweeps write at most 0.5 MB for each segment of 32 MiB.
