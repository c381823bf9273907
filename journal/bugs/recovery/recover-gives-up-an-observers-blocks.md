# `recover` gave up what an observer held

**Status:** fixed for observers. The cluster does not know where its archive is, so the operator must still compare the archive's height.

## How it showed

An independent test of the known bugs and leads lost two disks of three. `recover --continue-from` succeeded, and dropped a payment that a running observer held.

## Cause

Only the run that changes nothing asked the observers, and their answers were mere advice.

## Fix

The acting run asks them before it closes anything. It refuses while one holds more or is silent, unless `--without-observer` names it.

## Test

`check/cases/recover_gives_up_what_an_observer_holds.py`. Its `--archive` still shows the bug.

## Cost

A recovery that has lost an observer too takes one more option.
