# H9: a full `witness_dir` stopped a replica

**Status:** fixed.

## How it showed

Another program had filled the tmpfs. The replica exited with 74, blamed its data disk, and advised a retention, which deletes history and does not help.

## Cause

A start writes `admin.token` beside the boot marker, and took a failure for one of the data disk. The test for a full `witness_dir` passed only
because deleting the old marker freed a page.

## Fix

The replica logs a warning and goes on. It keeps trying to write the token, so that `kestrel vouch` works as soon as there is room.

## Test

`a_replica_starts_on_a_full_witness_dir_and_can_be_vouched_for_once_it_has_room` in `crates/cli/tests/operating/full_disk.rs`.

## Cost

None.
