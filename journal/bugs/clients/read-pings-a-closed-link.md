# A Python client's read raised `KeyError` when its replica's link closed

**Status:** fixed.

## How it showed

In a storm of `check/run`, `Logbook.submit` raised `KeyError: 5`, which ended that process of clients. It was found while [a failure in CI](../tests/T21-storm-forbids-a-documented-restart.md) was being reproduced, and may have been that failure.
No answer was wrong, but an application that catches only the client's own errors would have crashed during an outage.

## Cause

A read that has lost three voters gives the next [a grace](thin-line-never-carries-a-page.md), in which it stays with a replica that seems unusable, and pings it. A replica whose link had closed also counted as merely unusable.
Closing a link cancels its calls, so the read usually ended at once. But if the link closed just after one of the read's waits had timed out, the read sent its ping on a link that was no longer in the table.

## Fix

A grace holds only while the replica's stream is open.

## Test

`test_a_read_in_its_grace_leaves_a_replica_whose_link_has_just_closed` closes a scripted link at that moment. It raised the same `KeyError` before the fix.
