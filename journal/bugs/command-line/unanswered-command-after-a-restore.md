# After a restore, the repeat of an unanswered command paid again

**Status:** fixed.

## How it showed

An independent test of the clients lost the answer to a `kestrel transfer`, restored a backup that held the payment, and repeated the command.

## Cause

The record of an unanswered payment was found by the cluster's id, which a restore changes.

## Fix

In a restored cluster, the command heeds the member's records of an equal payment in any cluster.

## Test

`check/cases/unanswered_command_pays_again_after_a_restore.py`.

## Cost

An equal payment that is unanswered in an unrelated cluster causes a needless refusal.
