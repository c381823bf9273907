# I8: A start on a full disk writes an index before retention has freed anything

## How it showed

A real replica filled a volume of 90 MiB while it indexed a segment of 32 MiB. It had 6 MiB of older history and 1 MiB of newer. With `retention_mib` set to 4, each start exited with 74 and freed nothing.

## Cause

A segment without an index counts in the size only once it is salvaged, and retention takes no segment unless `retention_mib` would be left. Under the smaller setting both such segments count as full,
so salvaging the second writes the index of the first. That comes before retention is applied again. A history that is well over 64 MiB larger than the setting is not affected.

## Still open

`History::open_at` could apply retention after each segment that it salvages, or write no index until it has applied retention.

## Test

`a_limit_on_size_frees_a_full_disk_although_most_of_the_history_has_no_index` in `crates/node/tests/workers/ages.rs`, which is expected to fail.
