# A short archive was restored without a word

**Status:** fixed. An archive now demands `--ends-at`, which only checks: see [History is given up only by name](../../decisions/history-by-name.md). The rest of this page describes the first fix.

## How it showed

An independent test of the known bugs and leads restored a copy that lacked its last pack. The command succeeded, although a disk beside the profile held the missing payment.

## Cause

An archive has no manifest, so its end is wherever the packs stop. Nothing was compared with that.

## Fix

`restore` compares the end with the operator's `--ends-at`, or else with the histories beside the old profile. Later blocks count only if they hold a request that is not the archiver's, since an idle ledger and a rise of the floor add blocks too.

A record of the end inside the archive would not help, because an unfinished copy can lack that as well. A first version demanded `--ends-at` unless a majority of the old disks agreed. It was dropped, since it refused the documented restore of a whole archive.

## Why the rest has no fix

Take an archive at some moment, and a copy of it. In one history the ledger settles nothing more. In the other it settles and archives one more payment. In both, everything but the copy and the profile is then lost.
Objects never change, so `restore` is given the same bytes in both. It must succeed in the first, and so it succeeds in the second. Only a fact from outside, such as `--ends-at`, tells them apart.

## Test

`check/cases/restore_of_a_short_archive_says_nothing.py`, and `a_restore_compares_the_archives_end_with_what_else_is_known` in `crates/cli/tests/archive/reading.rs`.

`restore_cannot_tell_that_the_only_archive_is_short.py` shows what is left, and is expected to fail. Backups have [their own page](../backup/backup-is-compared-with-nothing.md).

## Cost

Restoring an earlier state on purpose, beside newer disks, takes `--ends-at`.

## A second reading of the argument

It shows only that the command cannot tell. Demanding `--ends-at` at every restore is possible. It was left out because the documented commands of 0.2.0 would then fail as typed.
