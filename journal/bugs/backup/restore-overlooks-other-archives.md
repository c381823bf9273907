# A restore gave up payments that another archive held

**Status:** fixed for archives that `archive-locations` lists.

## How it showed

A review of the known issues restored a short copy of an archive after the disks were lost. It succeeded, although the whole archive was listed beside the profile.

## Cause

`restore` compared the end [only with the old disks](../retention/short-archive-is-restored.md).

## Fix

Without `--ends-at`, the restore of an archive or a disk also reads the end of each listed archive, and refuses if one holds later requests. It warns of one that it cannot read.

## Test

`check/cases/restore_of_a_short_copy_overlooks_the_whole_archive.py`. An independent test of the operator's tools found the same with a disk: `restore_of_a_disk_gives_up_what_the_archive_holds.py`.

## Cost

A listed archive that does not answer delays the restore until it times out.
