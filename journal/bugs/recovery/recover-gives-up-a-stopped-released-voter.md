# `recover` gave up a stopped released voter's payments unasked

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it.

## Cause

A released voter that did not answer was taken to have been dropped.

## Fix

It counts as dropped only if `authority/dropped-replicas` lists its key. Otherwise it must answer, or be named with `--without-observer`.

## Test

`check/cases/recover_gives_up_a_stopped_released_voter_unasked.py`.

## Cost

That option is also needed for a voter that 0.2.0 dropped, or if the directory lacks the list.
