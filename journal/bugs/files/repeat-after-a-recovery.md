# After a recovery, a repeated file ended as unknown for good

**Status:** fixed.

## How it showed

An independent test of payment files found it. Each repeat of a pacs.008, or of a payroll with like rows, exited with 5.

## Cause

The feed was read from a place, which names the first timeline.

## Fix

Offers are followed from a replica's own cursor. Like rows no longer read the feed.

## Test

[`files_cannot_be_sent_again_after_a_recovery`](../../../check/cases/files_cannot_be_sent_again_after_a_recovery.py).
