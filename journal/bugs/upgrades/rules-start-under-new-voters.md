# New rules started under new voters that lacked them

**Status:** fixed.

## How it showed

An independent test promoted two observers of 0.2.0 and activated rules 3 in one block. Both settled, the new voters exited with 78, and the ledger stood still.

## Cause

The activation was judged by what the old voters can run, although the rules start in the next epoch.

## Fix

The leader attests no rules in a block that may close its epoch. Every release then refuses an activation in it as `rules_unsupported`, so this needs no new rules. Such an activation must be sent again after the change.

An observer's word that it is ready does not name its rules. So one of 0.2.0 could still be promoted in the moment after an activation, before it stops. That has not been reproduced. Upgrade observers before activating.

## What was tried or ruled out

Refusing it in the ledger would change a verdict of rules 2.

## Test

[`rules_start_under_new_voters_that_lack_them`](../../../check/cases/rules_start_under_new_voters_that_lack_them.py).
