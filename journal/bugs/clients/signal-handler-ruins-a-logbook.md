# A signal handler that paid ruined a Python logbook

**Status:** fixed.

## How it showed

In an independent test of the clients, a timer's handler submitted a name while the main thread synced a refusal. The refusal was erased, and the file never opened again.

## Cause

The logbook's lock is reentrant, so the handler wrote at the file's old length.

## Fix

A call that has interrupted a change to the file raises `LogbookError` before it touches anything.

## Test

[`signal_handler_that_pays_ruins_a_logbook.py`](../../../check/cases/signal_handler_that_pays_ruins_a_logbook.py).

## Cost

Such a call must be made again after the handler has returned.
