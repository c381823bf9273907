# A read in a signal handler deadlocked the Python client

**Status:** fixed.

## How it showed

An independent test of the clients found that all threads hung past their deadlines within 20 signals, if the handler read a balance.

## Cause

The main thread held the token's lock, which was not re-entrant, when the handler asked for it. The lock of the directory of replicas had the same flaw.

## Fix

Both are re-entrant. That alone would have let a handler's higher token be overwritten, because a handler can run between a call of `max` and the assignment of its result. So the token is now raised by a comparison and an assignment, with no call between them.

## Test

[`signal_handler_deadlocks_the_python_client.py`](../../../check/cases/signal_handler_deadlocks_the_python_client.py) fails on 0.2.0, and holds now. No test reaches the directory's lock from a handler.

## Cost

There is none.
