# V6: `retention_days` frees nothing on a full disk soon after a restore

**Status:** fixed.

[One floor as ledger state](../../decisions/one-floor.md) replaced the mechanism below, which closed what this page calls open.

## How it showed

[A review](../../reviews/review-of-store-fixes.md) filled a simulated disk whose history was far older than `retention_days`, and whose replica had run for only a few seconds. A start freed nothing.
That is the state after a restore, or after an upgrade from a release without the retention clock.

## Cause

The [retention clock](L4-wrong-clocks.md) begins at the oldest block, and goes on only while the replica runs.

## Still open

To free the disk, the start would have to believe the wall clock, which is L4. A history that spans a year on a disk that has run for seconds is also what a few seconds of wrong clocks leave, and the wall clock
then agrees with it too. That the disk is full says nothing of which it is. `retention_mib` works, and the runbook now names only that.

That fix was built and undone: a start on a disk with no byte free counted ages up to its snapshot's time. The test below then passed, but `a_retention_that_is_set_late_frees_a_full_disk_by_the_stored_clock_alone` failed.
Under a wall clock that was a year ahead, the start deleted blocks 51 to 79, which the retention clock had not aged. That trades a refusal for lost history.

So nothing on the disk allows a fix, and it would take evidence from elsewhere. A backup could carry its replica's retention clock, for the restore to write. That has not been tried. It changes the API and the format
of backups, does not help with older backups, and adds a new way for a wrong clock to delete history.

## Test

`a_retention_by_age_frees_a_full_disk_soon_after_a_restore_or_an_upgrade` in `crates/node/tests/workers/ages.rs`, which is expected to fail.
