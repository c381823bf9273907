# A payee that had fallen behind never caught up

**Status:** fixed.

## How it showed

In `payee_that_falls_behind_never_catches_up.py`, a payee stopped for half a minute and then answered its backlog. None of its 261,120 answers got a reply in 40 s, and they held all its credit. That check judges by time, and is not in CI.

## Cause

Each late answer read the block of its offer and that of its end. Those two used up a turn, and the other ends that they held were thrown away.

## Fix

[Resolving by block](../../decisions/resolving-by-block.md). A lookup of an end also tries the second block that mentions the id before the first. All 626,176 late answers of that check are now told their ends, and the payee is current again.

## Test

`late_answers_read_only_the_blocks_of_the_ends`.
