# C11: A key's mark outlasts a revocation from another machine

**Status:** fixed.

## How it showed

The history of [F5](F5-mark-outlasts-a-revocation.md) was run on three real replicas, with one change: the revocation named a copy of the profile in another directory. The revoked key was in force again.

The runbook does not prevent that. It has the revocation made again before the cluster is opened, and that is refused, since the member does not yet exist.

## Cause

A revocation removes only the mark beside its own profile.

## Fix

The mark holds the cluster and the timeline too, so no mark counts after a recovery or a restore. A repeat must then name the key's file with `--out`. It costs each addition of a key one more read.

## Test

`check/cases/mark_outlasts_a_revocation_elsewhere.py`.
