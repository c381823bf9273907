# A refused instruction settled after an outage of over a day

**Status:** fixed. A long outage just after a recovery holds some sound files back.

## How it showed

An independent test of the clients recovered a ledger 30 hours after its last block. JSON, a message and CSV whose refusals were lost then all settled, with no `after-recovery`. So did they if the floor was raised to one of a restored ledger's first blocks.
The acceptance of a rejected offer settled too, if a `--recent` backup had left that offer below the floor.

## Cause

[The guard](../../decisions/instructions-from-before-a-recovery.md) took the timeline's first new date for that of the recovery. While the date is in doubt it counts on from the last block, so that was the backup's date.
Where the timeline's beginning or the offer was past retention, the guard let everything through.

## Fix

A jump of about a day within the timeline's first day is taken for its beginning. An idle leader makes a block each minute, so only an outage leaves such a jump. A sender whose clock is a day ahead of the ledger first sends a claim, which waits until the date is confirmed.
If the beginning is past retention, the first new date above the floor stands in for it. An open offer below the floor counts as older than the recovery.

## What was ruled out

The date of a claim that each member makes once in a timeline would be exact, but later than the member's first instruction, which would always be held back. A header does not say whether its date is in doubt.

## Test

`refused_instruction_settles_after_an_outage_of_a_day.py`, `refused_instruction_settles_if_the_floor_meets_the_restore.py` and `refused_acceptance_settles_if_its_offer_is_below_the_floor.py`.

## Cost

One more bisection of the headers for each timeline. On a ledger that was ever recovered, an unrecorded instruction from before the floor needs `after-recovery` too, and so does the acceptance of an offer below the floor.
A second outage of about a day, within the first day of a timeline, is taken for its beginning too. What was made before its end then needs `after-recovery`, as `outage_of_a_day_after_a_recovery_holds_new_files_back.py` shows. That case is expected to fail.
