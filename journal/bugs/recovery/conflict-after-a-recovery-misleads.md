# The conflict after a recovery called a kept payment unpaid, and did not say what to do

**Status:** fixed.

## How it showed

An independent test of the connector restored a `--recent` backup that had kept a payment but not its block. The repeat of that JSON was told "It is unpaid". In a pacs.002 the same conflict was cut off before it named the option and the timeline.

## Cause

A search that ended as too old counted as one that found nothing. JSON with a UUID has no claim that would have been too old first. A report held only one line of 105 characters.

## Fix

JSON from before the floor that is not found is too old. A report gives an explanation as many lines as it needs.

## Test

`paid_instruction_is_called_unpaid_after_a_restore.py` and `conflict_in_a_pacs_002_names_no_timeline.py`.
