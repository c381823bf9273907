# A stop left messages unanswered

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. After SIGTERM, messages that had made their claims waited for five seconds, and got no answer.

## Cause

The stop also ended the reading of the feed that they waited for.

## Fix

That reading goes on until they are answered.

## Test

[`stop_leaves_messages_under_way_unanswered`](../../../check/cases/stop_leaves_messages_under_way_unanswered.py).

## Cost

None.
