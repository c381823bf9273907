# A short archive was restored without a word

**Status:** fixed.

## How it showed

An independent test of the known bugs and leads restored a copy that lacked its last pack. The command succeeded, although a disk beside the profile held the missing payment.

## Cause

An archive has no manifest, so its end is wherever the packs stop. Nothing was compared with that.

## Fix

`restore` needs a second source for the end. That is the operator's `--ends-at`, or the histories of a majority of the old voters. Later blocks count only if they hold a request that is not the archiver's, since an idle ledger and a rise of the floor add blocks too.

A record of the end inside the archive would not help, because an unfinished copy can lack that as well.

## Test

`check/cases/restore_of_a_short_archive_says_nothing.py`, and `a_restore_needs_a_second_source_for_the_archives_end` in `crates/cli/tests/archive/reading.rs`.

## Cost

A restore from an archive usually takes one more option. An operator who copies the height from the error, without comparing it, is not protected. The old disks' logs are not read, and a backup, whose manifest names its end, is not compared with them.
