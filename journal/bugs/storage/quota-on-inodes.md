# A replica at a quota on inodes stopped again and again

**Status:** fixed.

## How it showed

A review of the known issues found it by reading. A user's quota on inodes does not show in the disk's free count. So a replica that had exited at one reported ample room when it started again, and the cluster took payments until its next new file stopped it.

## Cause

A start tries its ballast of bytes, which reveals a quota on those. It tried its ballast of inodes only if the free count was low.

## Fix

Each start tries to create 64 empty files. If it cannot, the disk counts as full, and it tries again each second. Once they fit, it keeps 32 for its next start.

A running replica repeats that trial every ten seconds, so it finds the quota while up to 63 inodes are left, and reports the disk as full without stopping.
If something else uses up the last 64 between two trials, the next new file still ends the process with 74, as on any disk that is filled at once. So can a file that is created during the very trial that fails.
`quotactl` was not tried, since the test machine's kernel has no format for quotas.

## Test

`a_replica_that_has_reached_a_quota_on_inodes_starts_again_and_says_so_until_that_is_raised` and `a_running_replica_finds_a_quota_on_inodes_before_a_write_meets_it`, on the simulated disk. No real quota was tried.

## Cost

64 empty files are created and removed every ten seconds, with no sync.
