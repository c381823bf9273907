# F9: A restore by a clock that is behind makes retention take young blocks

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-retention-by-age.md) suspected it, and real processes showed it. A backup ended in blocks that were stamped three days early, as in [Q6](Q6-clock-behind-ages-new-blocks.md).
The machine that restored it had a clock that was three days behind, and the new cluster had a right one. Under `retention_days = 1`, the receipt of a payment was `too old` when the payment was 15 hours old.
After a restore by a right clock, it was kept.

The balances stay right, and the backup still holds the blocks. By reading, the new cluster keeps them for at least half of the retention, since its retention clock begins at the oldest block.

## Cause

A block's `holds_from` counts for all blocks below it. Since [Q11](Q11-empty-block-ages-history.md), the block that replaces the operator's keys took its `holds_from` from the clock of the machine that restores.
No majority checks that one clock. If the block ended a segment, it overruled the right `holds_from` of the whole restored history.

## Fix

That block's `holds_from` is now the latest of the machine's time and every `holds_from` in the restored history. So it makes no block older than the backup says.

A restoring clock that is far ahead needs no fix. The added block keeps the backup's time and makes no hold. After a restore by a clock that was ten years ahead, the ledger's time was right,
a restored hold kept its expiry, and a new one expired on time. Retention took the restored blocks once a later block was past it too.

## Test

`restore_by_a_slow_clock_erases_new_history.py` in `check/cases`.

## Cost

No format or message has changed. If the backup holds a `holds_from` that is far ahead, the last restored segment stays until a block of the new cluster that retention reads is past retention too.

## Review

A second engineer attacked the fix on real processes, and did not break it. The case held five times out of five, and showed the bug with the fix undone.
So did forms of it that restore a backup with an increment, a `--recent` backup, a backup with a hole, and a backup of a restored cluster: each held with the fix, and failed without it.

With `holds_from` ten years ahead throughout the backup, a new hold of 3 s lasted 3.4 s, and retention took the restored blocks about a day after the restore, under `retention_days = 1`.
Backups of two to five blocks were restored and served. None could be taken that had no block. By reading, the machine's time then stands alone, and dates only the two blocks that the restore adds.

The fix trusts the backup's `holds_from`, which could be forged. That was [F10](../security/F10-holds-from-under-no-hash.md).
