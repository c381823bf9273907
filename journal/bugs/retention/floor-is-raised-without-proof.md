# `floor raise` deleted history without proof that it was kept

**Status:** fixed. `--yes` is gone, and a gateway bounds an archiver's key: see [History is given up only by name](../../decisions/history-by-name.md). The rest of this page describes the first fix.

## How it showed

It was a known issue, and a review of those found that it could be fixed.

## Cause

One flag, `--yes`, stood both for "these blocks are kept elsewhere" and for "these blocks may be lost". An operator who meant the first, and whose backup was too short, got the second.

## Fix

`--kept-in` verifies backups or an archive, finds each block there, and compares the last with the cluster's. The runbook uses that. `--yes` now only gives the blocks up, for a full disk or for blocks that are lost already. Renaming it would have broken scripts, and checked nothing more.

## What was tried for the rest

| What was built | What happened |
|---|---|
| `--yes` is refused without `--kept-in`. | The failing case held, but `floor_above_the_snapshot_frees_nothing.py` could no longer free its full disks. Blocks that are lost already could never be given up either. |
| The command refuses `--yes` with an archiver's key. | The failing case held, but the bug stayed. With the same key, `kestrel archive --keep-days 0` wrote to a bucket that was then emptied. The payment's receipt was `too old`, and no copy was left. |

Both were left out. The second run also shows that the replicas cannot decide this. An honest archiver, and a thief who runs the same program and then empties the bucket, send the same messages with the same key.
The floor must rise for the first, and not for the second. A least retention in the ledger would bound the loss, and was not attempted.

## Test

`the_floor_is_raised_by_hand_only_over_blocks_that_are_kept_or_given_up` in `crates/cli/tests/archive/floor.rs`.

The replicas cannot see an archive, so they take the word of an archiver's key. `archivers_key_raises_the_floor_without_an_archive.py` shows that, and is expected to fail.

## Cost

The proof takes as long as `audit --from-snapshot`. It cannot show that the backup's storage will last.
