# The archiver spoilt a backup that it was pointed at

**Status:** fixed.

## How it showed

An independent test of the operator's tools gave `archive --to` the directory of a backup. The command failed, but `audit` and `restore` then took that backup for an empty archive.

## Cause

The archiver wrote `cluster/` into any directory, and that is how an archive is told from a backup.

## Fix

It refuses a directory that holds a backup's manifest, unless that is an archive already. A backup that 0.2.0 has spoilt is mended by removing `cluster/`.

## Test

`check/cases/archiver_spoils_a_backup_that_it_is_pointed_at.py`.

## Cost

None.
