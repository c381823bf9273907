# Ctrl-C said nothing of what was sent

**Status:** fixed.

## How it showed

An independent test of payment files found it. The signal killed the command after its rows had settled.

## Cause

`file send` caught no signals.

## Fix

It reports every row as unknown, and exits with 5.

## Test

[`interrupted_file_says_nothing_of_what_it_sent`](../../../check/cases/interrupted_file_says_nothing_of_what_it_sent.py).
