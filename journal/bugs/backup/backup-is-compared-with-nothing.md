# The restore of a backup overlooked the archive and the old disks

**Status:** fixed. Every restore makes one survey: see [History is given up only by name](../../decisions/history-by-name.md). The rest of this page describes the first fix.

## How it showed

It was a known issue. A backup was restored without a word, although a listed archive or a disk beside the profile held a later payment.

## Cause

Only an archive or a disk was compared with those.

## Fix

A backup is refused if a listed archive holds later requests, until `--ends-at` gives them up. In two cases the command only warns:

- An old voter serves members, which makes it a rehearsal. At first, accepting connections was enough, but replicas on empty disks do that too: `restore_takes_emptied_replicas_for_a_rehearsal.py`.
- The archive is too damaged to tell. That may be the reason for using the backup.

## What was tried

The same refusal was built for the old disks. With it `restore_of_a_backup_overlooks_the_old_disks.py` held, but three scripts stopped at their `restore`, and all three hold without it:
`converted_logbook_misses_its_copy_after_a_restore.py`, `members_own_revocation_is_lost_in_a_restore.py` and `cursor_of_a_lost_block_passes_after_an_old_backup_is_restored.py`.

They go back to an earlier backup on purpose, with the documented command of 0.2.0. The first gives that command just what the failing case gives it: a backup, and one stopped disk with a later payment.
So while that command must work as typed, no rule can refuse the one and allow the other. The refusal was left out.

## Test

`check/cases/restore_of_a_backup_overlooks_the_archive.py`. `restore_of_a_backup_overlooks_the_old_disks.py` shows what is left, and is expected to fail.

## Cost

The restore of a backup reads the end of each listed archive, and waits for one that does not answer. A rehearsal takes `--ends-at` if its machine can read a listed archive, and cannot reach the voters.
It also does if members' certificates are required and the operator's is not in `keys/`: `rehearsal_without_the_operators_certificate_is_refused.py` is expected to fail.
For about a second after a majority has stopped, a survivor still says that it serves, and the command only warns.
