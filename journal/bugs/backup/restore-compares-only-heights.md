# A restore overlooked another archive's newer timeline, or one with a bad pack

**Status:** fixed for archives. Old disks are still compared by height.

## How it showed

An independent test of the fixes to the voters and the archive restored an archive that a recovery had given up, and a short copy beside an archive with one decayed pack. Each lost a payment that a listed archive held.

## Cause

[The comparison](restore-overlooks-other-archives.md) took later to mean higher, and made a mere note of any error.

## Fix

A block of a newer timeline is later at any height. An archive that can be opened must be read to the restored end.

## Test

`check/cases/restore_of_a_given_up_copy_overlooks_the_new_timeline.py` and `restore_overlooks_a_listed_archive_with_one_bad_pack.py`.

## Cost

A damaged listed archive makes `--ends-at` necessary.
