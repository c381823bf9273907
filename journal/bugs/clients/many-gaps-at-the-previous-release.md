# A logbook with over 1,024 gaps is too old at a replica of 0.2.0

**Status:** fixed. No replica of 0.2.0 can serve beside this release, so the fallback is gone.

## How it showed

An independent test of the fixes left a logbook with over 1,024 gaps after an outage. At a replica of 0.2.0 whose floor had risen, a new name was too old.

## Cause

That replica gives only the highest 1,024 ranges, so the logbook [sends a `since` of 0](logbook-with-many-gaps-stops.md).

## What was tried or ruled out

An outage no longer leaves unsent names in the file, since [names are written after the check](logbook-wrote-names-before-its-check.md). Files of 0.2.0 and recoveries still give such gaps.

A higher `since` is not sound. Take two ledgers that differ only in whether a copy paid the new name under a low number, below the floor. A replica of 0.2.0 gives the same highest ranges in both, and has forgotten the id. A client that pays in one pays twice in the other, which was [the bug of 0.2.0](logbook-with-many-gaps.md). The name is paid once an upgraded replica answers.

## Test

Its case went with the fallback.
