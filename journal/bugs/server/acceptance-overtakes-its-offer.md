# An acceptance overtook its own waiting offer

**Status:** fixed.

## How it showed

An independent test of the fixes sent an offer and its acceptance in one batch. The offer had to wait, the acceptance was refused, and the batch's repeat paid.

## Cause

An answer with no open offer became `unknown_offer` even behind a request that was mistimed or over bound.

## Fix

The gateway gives such an answer the verdict of the request that waits.

## Test

`check/cases/acceptance_overtakes_its_waiting_offer.py`.
