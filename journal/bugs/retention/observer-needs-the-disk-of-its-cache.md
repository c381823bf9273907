# An observer does not start without the disk of its cache

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it. If `storage.archive_index_dir` cannot be created, the observer exits with 74 and serves nothing. The shipped unit lets it write only to `/var/lib/kestrel`.

## Cause

The directory is created before the indexer's thread starts, and that error is fatal.

## Fix

The indexer's thread creates it, and tries again every five seconds. Old reads fail as retryable meanwhile. The manual now names the unit's `ReadWritePaths`.

## Test

[`observer_does_not_start_without_the_disk_of_its_cache`](../../../check/cases/observer_does_not_start_without_the_disk_of_its_cache.py) holds.
