# An interrupted `recover` left the old profile

**Status:** fixed.

## How it showed

An independent test of the operator's tools killed the command, and followed the runbook to its end. The directory's profile still proved a payment that was given up.

## Cause

The repeated command wrote the timeline only if a replica served at that instant. During an election none does.

## Fix

`recover` and `open` both wait until the replicas serve, and then write that timeline into the profile.

## Test

`check/cases/interrupted_recover_leaves_the_old_profile.py`.

## Cost

`open` may now change `cluster.toml`, and says so.
