# The connector and `file send` paid, after a recovery, what was refused before it

**Status:** fixed.

## How it showed

An audit of the known issues found it. A refused instruction settled beside its replacement when it was sent again.

## Cause

A recovery can lose a refusal. The remedy is to name the first attempt's timeline, which a sender without state cannot do.

## Fix

An unrecorded instruction that is [older than the recovery](../../decisions/instructions-from-before-a-recovery.md) is a conflict until its sender names that recovery.

## Test

[`refused_instruction_settles_after_a_recovery`](../../../check/cases/refused_instruction_settles_after_a_recovery.py).

## Cost

A lost payment needs the option too, and so does undated CSV. A ledger that was never recovered pays nothing for it.
