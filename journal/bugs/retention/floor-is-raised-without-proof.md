# `floor raise` deleted history without proof that it was kept

**Status:** partly fixed. A script that still gives `--yes` gets no check.

## How it showed

It was a known issue, and a review of those found that it could be fixed.

## Cause

One flag, `--yes`, stood both for "these blocks are kept elsewhere" and for "these blocks may be lost". An operator who meant the first, and whose backup was too short, got the second.

## Fix

`--kept-in` verifies backups or an archive, finds each block there, and compares the last with the cluster's. The runbook uses that. `--yes` now only gives the blocks up, for a full disk or for blocks that are lost already. Renaming it would have broken scripts, and checked nothing more.

## Test

`the_floor_is_raised_by_hand_only_over_blocks_that_are_kept_or_given_up` in `crates/cli/tests/archive/floor.rs`.

The replicas cannot see an archive, so they take the word of an archiver's key. `archivers_key_raises_the_floor_without_an_archive.py` shows that, and is expected to fail.

## Cost

The proof takes as long as `audit --from-snapshot`. It cannot show that the backup's storage will last.
