# B1: A retired logbook sent its payments without a fence

## How it showed

The operator retired a logbook's client number, and the application repeated a payment. While that was on its way, a recovery lost the retirement, the payment and its binding.
A copy of the logbook then paid the name under another number, and the repeat was applied too. This was run on three real replicas with the Python client. The Rust client has the same rule, by reading.

## Cause

Since the repair of [J2](review-of-the-fence.md#repairs), a logbook that learns of its retirement names no timeline, and still submits. Before that repair the same case paid once.

## Still open

A retired number can record nothing, so a logbook without a timeline could look its payments up, and never submit them. Or `GetClient` could tell a retired number the timeline.

## Test

`retired_logbook_sends_without_a_fence.py` in `check/cases`, which is expected to fail.
