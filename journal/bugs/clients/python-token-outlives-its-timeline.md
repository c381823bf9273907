# After a recovery, Python's token was a `since` above the ledger

**Status:** fixed.

## How it showed

An independent test of the clients found that a client that stayed open through a recovery kept the token 301 while the ledger was at 7. The documented recipe passed that as `since`, and a repeat past retention was paid again.

## Cause

Only a refused session read lowered the token. Entering a new timeline did not.

## Fix

The client drops its token when it enters a timeline, and its next session read is linearizable.

## Test

[`void_token_as_since_pays_twice.py`](../../../check/cases/void_token_as_since_pays_twice.py) fails on 0.2.0, and holds now.

## Cost

One read after each recovery is linearizable.
