# A recovery can take a forged snapshot

**Status:** open.

## How it showed

A review of the seals found it. The disks that are left must hold no sealed snapshot, and the forger must have the digest's key and write to one of them.

## Cause

A recovery falls back on the newest snapshot, and can check only its sums.

## Fix

None was made. To refuse that snapshot, or to demand a flag for it, stops a recovery that 0.2.0 documents, and a flag gives the operator nothing to judge by. Survivors need not have snapshots of the same height to compare, and there may be only one. A check against the archive would have to execute it up to that height, and was not tried.

## What was tried

A build that fetches no unsealed snapshot passed two scripts of recoveries. It was not run against the test below, or in a recovery that needs such a snapshot, so the attempt is unfinished.

## Test

`a_recovery_takes_no_forged_snapshot`, which is expected to fail.
