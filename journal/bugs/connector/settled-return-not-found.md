# A settled return was called not found

**Status:** fixed.

## How it showed

A hub that was written from the manual alone met it. A request for the status of a return got 404, which says that it may be on its way.

## Cause

The lookup knew only transfers and offers.

## Fix

It knows returns, links and confirmations too. A return's own text does not give its id, so the 404 says to ask by the id in its answer.

## Test

[`settled_return_is_called_not_found`](../../../check/cases/settled_return_is_called_not_found.py).

## Cost

None.
