# Two kinds of sound file are refused

**Status:** fixed. A client that was retired before rules 5 stays so.

## How it showed

[A check of release 0.4.0](../../reviews/check-of-release-0-4.md) found the first. CSV with a text between `amount` and `to` is refused if a later cell is a number, even if every cell is quoted.
The second is what is left of [an earlier bug](retired-late-client.md). Once the operator has retired client 2^53 - 2, its member can send no file with `--late`.

## Cause

The guard against a split text does not ask whether that text was quoted. Late runs are recorded under that one client number.

## Fix

The reader keeps each row as it is written, and the guard passes a quoted text. From rules 5 on a retirement passes over that number.
Refusing such a span was built first. It broke a test that retires up to 2^64 - 1, and a program that repeats a retirement until it is refused would have taken that for its end.

## Test

[`quoted_text_between_amount_and_payee_refuses_a_file`](../../../check/cases/quoted_text_between_amount_and_payee_refuses_a_file.py) and [`one_retired_client_bars_every_late_file`](../../../check/cases/one_retired_client_bars_every_late_file.py).
