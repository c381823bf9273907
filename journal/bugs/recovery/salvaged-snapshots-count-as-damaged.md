# Salvaged snapshots were set aside as damaged

**Status:** fixed.

## How it showed

An independent test of the operator's tools recovered a cluster, changed a voter, and lost all voters' disks. No documented step could go on from the observer's disk.

## Cause

A start chose its handovers by the log's timeline, and only afterwards learned the true timeline from the snapshots. The empty log admitted no handover from after the recovery, so the snapshots' certificates could not be verified.

## Fix

The handovers are chosen once the timeline is settled. Each timeline that is tried is checked with the handovers that it admits.

## Test

`check/cases/salvaged_snapshots_are_thrown_away_as_damaged.py`.

## Cost

None.
