# The second return of a batch was too old

**Status:** fixed.

## How it showed

An independent test of the core accepted and returned two offers in one batch, after the floor had risen. The second return was `too_old`.

## Cause

The first return held back the second acceptance. The gateway then sought a payment that had not been made yet, and took it to be past retention.

## Fix

A return waits while an earlier request of its batch that names its payment does.

## Test

`check/cases/second_return_of_a_batch_is_too_old_once_the_floor_rises.py`.

## Cost

Such a batch may take another ordering.
