# W9: the minimal client dropped the rest of a file, and exited with 0

**Status:** fixed.

## How it showed

Given three payments with a blank line after the first, `clients/minimal/pay.py` made one and exited with 0.

## Cause

A line that it could not read killed the thread that reads the input, and the main thread took that for the end of the file.

## Fix

It passes over blank lines. At any other line that it cannot read, it answers all that came before, names the line, and exits with 1.

## Test

`test_it_passes_over_a_blank_line` and `test_it_answers_all_before_a_bad_line_and_then_fails`, in `clients/python/tests/test_minimal.py`.

## Cost

None.
