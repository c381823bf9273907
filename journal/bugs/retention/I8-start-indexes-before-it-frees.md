# I8: A start on a full disk writes an index before retention has freed anything

**Status:** fixed.

[One floor as ledger state](../../decisions/one-floor.md) replaced the mechanism below, which closed what this page calls open.

## How it showed

A real replica filled a volume of 90 MiB while it indexed a segment of 32 MiB. It had 6 MiB of older history and 1 MiB of newer. With `retention_mib` set to 4, each start exited with 74 and freed nothing.

## Cause

A segment without an index counts in the size only once it is salvaged, and retention takes no segment unless `retention_mib` would be left. Under the smaller setting both such segments counted as full,
so salvaging the second wrote the index of the first. That came before retention was applied again. A history that is well over 64 MiB larger than the setting was not affected.

## Fix

A start now lets four full segments wait for their indexes until it has salvaged all and applied retention. A writer that stops leaves no more than that without an index, and the bound keeps the memory small
if many indexes were lost. What retention takes, and when it judges that, has not changed.

Applying retention after each salvaged segment was tried too. It frees nothing if the oldest segment may go only once the next one counts.

If more segments than that have lost their indexes and the disk has no room for one, the start opens the history a second time, and lets all of them wait. It does so only if a retention is set.

## Test

`a_limit_on_size_frees_a_full_disk_although_most_of_the_history_has_no_index` and `a_start_on_a_full_disk_counts_every_segment_before_it_writes_an_index` in `crates/node/tests/workers/ages.rs`.
Beside them is `a_limit_on_size_frees_a_full_disk_that_has_lost_every_index`.

## Cost

A start may hold three more indexes in memory. One that would otherwise fail for want of space reads the unindexed segments twice, and holds all their indexes in memory, with no bound.

## Still open

The blocks that follow a damaged one must be moved to another file, and count in the size only then. So a start needs that much free space, 32 MiB at most for each damaged file, unless retention can free it by the segments that are sound.
A lower `retention_mib` can help if at least two sound segments have an index. To salvage the damaged files last would not help when the oldest segment may go only once they count, and to drop those blocks could lose their last copy.
The expected failure is `a_limit_on_size_frees_a_full_disk_whose_newest_segment_is_damaged`.
