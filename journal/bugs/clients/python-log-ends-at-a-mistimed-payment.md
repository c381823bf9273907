# One mistimed payment ended Python's `log()` for good

**Status:** fixed.

## How it showed

An independent test of the clients found that `Client.log()` raised at a block that held a mistimed payment, and gave nothing from there on. One member with a fast clock was enough.

## Cause

The list of verdicts that change nothing lacked `MISTIMED`. So did the comment on `LogEntry.verdict`, and the changelog's step for programs that replay the log.

## Fix

All three name it. A verdict that the client does not know still raises, since it might have moved money.

## Test

[`python_log_ends_at_a_mistimed_payment.py`](../../../check/cases/python_log_ends_at_a_mistimed_payment.py) fails on 0.2.0, and holds now.

## Cost

There is none.
