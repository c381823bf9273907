# J2: After a recovery, a retired logbook was told `Invalid` of every name

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-fence.md) kept a Python logbook open through a recovery, after its client number had been retired. It got no answer for any name until it was opened again. The Rust client followed the same rule.

## Cause

A retired number is told no timeline. The recovery had kept the logbook's last binding, so the logbook went on naming the timeline that had ended.

## Fix

A logbook whose number has been retired checks its file again, and then names no timeline. That caused [B1](B1-retired-logbook-has-no-fence.md), so it is now told the timeline.

## Test

`check/cases/retired_logbook_is_invalid_after_a_recovery.py`.
