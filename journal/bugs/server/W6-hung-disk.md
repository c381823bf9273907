# W6: a replica with a hung disk served an empty feed

**Status:** fixed.

## How it showed

One replica's disk hung. It went on acknowledging transfers, since the other replicas certified them, but its feed gave empty pages and no
error for as long as it was asked. No client moved to another replica.

## Cause

A feed reads the history, which stood still. An empty page became an error only if the replica was out of touch with a majority.

## Fix

A page notes the final height when it begins. If it is still empty after its second of waiting, and the history has not reached that
height, it fails with `stalled`. Clients then resume at another replica.

## Test

`a_replica_whose_disk_hangs_does_not_serve_an_empty_feed` in `crates/cli/tests/api/history.rs`.

## Cost

A replica whose history is over a second behind ends its quiet feeds, and their readers move.
