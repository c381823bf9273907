# `recover` gave up what an observer held

**Status:** fixed. The archive has [a page of its own](recover-gives-up-archived-blocks.md).

## How it showed

An independent test of the known bugs and leads lost two disks of three. `recover --continue-from` succeeded, and dropped a payment that a running observer held.

## Cause

Only the run that changes nothing asked the observers, and their answers were mere advice.

## Fix

The acting run asks them before it closes anything. It refuses while one holds more or is silent, unless `--without-observer` names it.

## Test

`check/cases/recover_gives_up_what_an_observer_holds.py`.

## Cost

A recovery that has lost an observer too takes one more option.
