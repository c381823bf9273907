# Another cluster's archiver made a cluster healthy

**Status:** fixed.

## How it showed

An independent test of the operator's tools gave `status --archiver` the address of a rehearsal's archiver.

## Cause

The archiver's report named no cluster.

## Fix

It names its cluster, and `status` compares that with the replicas'.

## Test

`check/cases/status_takes_another_clusters_archiver_for_its_own.py`.
