# An observer does not start without the disk of its cache

**Status:** open.

## How it showed

An independent test of the operator's tools found it. If `storage.archive_index_dir` cannot be created, the observer exits with 74 and serves nothing. The shipped unit lets it write only to `/var/lib/kestrel`.

## Cause

The directory is created before the indexer's thread starts, and that error is fatal.

## Fix

None yet. `Indexer::keep` should create it, and try again.

## Test

[`observer_does_not_start_without_the_disk_of_its_cache`](../../../check/cases/observer_does_not_start_without_the_disk_of_its_cache.py) is expected to fail.
