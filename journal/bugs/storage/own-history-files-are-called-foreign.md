# A replica that has lost files refuses its own history as another directory's

**Status:** fixed.

## How it showed

In plain seed 914133130, replica 1 refused to start, saying that `history-manifest` and `history-floor-0` come from different data directories. No single file had been copied in. The run showed no wrong answer and no lost payment. Seed 914186257 ends with the same message.

## Cause

The replica loses `history-floor-0` and then `history-manifest`, and neither removal is synced. A start finds neither file and no blocks, so it draws a new salt and writes a manifest. Its disk stops before the directory is synced, and the power fails.
The new name survives and the first removal does not, so the old `history-floor-0` is back beside a manifest with another salt. [`Manifest::read_own`](../../../crates/store/src/history/manifest.rs) refuses that.

The contract of `Disk` allows it. A file system that keeps changes of names in order would not do it.

## Fix

A start that finds neither file syncs the directory before it writes one.

## Test

`a_power_cut_brings_back_no_small_file_beside_one_with_a_new_salt`, which cuts the power at each step of that start.

## Cost

One more sync in the first start of a directory.
