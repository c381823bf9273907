# J1: After a second recovery, a logbook's payment passed the fence and was made twice

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-fence.md) of the fence for [W3](W3-two-holders.md) recovered three real replicas twice from one old disk. In two runs of four, a payment that was on its way outlived its binding, and a copy of the logbook paid it too.

## Cause

A batch names the timeline that it is meant for, and a gateway refused only a *smaller* name than its own. A recovery from a disk that the last one left out draws a smaller name half of the time.

## Fix

A gateway admits a batch only in the timeline that it names. At first a greater name always got a retryable answer, which caused [B3](B3-greater-timeline-waits.md).

## Test

`check/cases/fence_admits_a_greater_timeline.py`. It makes the name up, so that it needs no luck.
