# U7: `kestrel feed` said that history was no longer kept while a replica that was down kept it

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-edge.md) saw the line "the history before height … is no longer kept" in its case for [U4](../clients/U4-logbook-stalls-while-a-keeper-is-down.md).

## Cause

Since the fix for [N3](N3-feed-past-retention.md), the command starts at the earliest block that is in reach, and it took all earlier ones for gone.

## Fix

It now says "no replica in touch keeps the history before height …". That came with the fix for [Z3](../server/Z3-short-statement.md).

## Test

`the_feed_command_speaks_only_for_the_replicas_in_touch` in `crates/cli/tests/backup.rs`.
