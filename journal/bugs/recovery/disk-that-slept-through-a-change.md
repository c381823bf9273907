# A disk that had slept through a change of the voters had no way out

**Status:** fixed.

## How it showed

An independent test of the core replaced a voter while another was down, and then lost every other disk. The last disk held every payment, but `recover` refused it, and there was no backup.

## Cause

The new voters' authority rests on a block that no disk has any more. Only a cluster that serves could make a backup.

## Fix

`restore` takes a stopped replica's settings, and reads its newest snapshot and its history as it would a backup. `recover` says so.

## Test

`check/cases/recover_refuses_a_disk_that_slept_through_a_change.py`.

## Cost

Members need a new profile. The snapshot is believed on its sums, as in `recover`, since no majority is left to seal it. The uncertified end of the log is not kept, and must be given up with `--ends-at`.

## Wrong guesses

Letting `recover` go on would void a handover that clients hold, and make voters of replicas that were dropped.
