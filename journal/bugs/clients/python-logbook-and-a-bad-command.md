# One bad command failed its neighbours in Python's logbook

**Status:** fixed.

## How it showed

An independent test of the clients and files sent two fundings beside an opening in an unlisted currency. All three were `Invalid`, although one had settled.

## Cause

Only the gateway can judge a currency, a date or a floor, and it turns the whole batch away.

## Fix

The operator's logbook sends each command of such a batch again by itself.

## Test

`check/cases/python_logbook_fails_sound_commands_beside_a_bad_one.py`.

## Cost

Those commands take a commit each.
