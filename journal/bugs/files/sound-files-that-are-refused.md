# Two kinds of sound file are refused

**Status:** partly fixed. A client that was retired before rules 5 stays so.

## How it showed

[A check of release 0.4.0](../../reviews/check-of-release-0-4.md) found the first. CSV with a text between `amount` and `to` is refused if a later cell is a number, even if every cell is quoted.
The second is what is left of [an earlier bug](retired-late-client.md). Once the operator has retired client 2^53 - 2, its member can send no file with `--late`.

## Cause

The guard against a split text does not ask whether that text was quoted. Late runs are recorded under that one client number.

## Fix

The reader keeps each row as it is written, and the guard passes a quoted text. From rules 5 on a retirement passes over that number.
Refusing such a span was built first. It broke a test that retires up to 2^64 - 1, and a program that repeats a retirement until it is refused would have taken that for its end.

## What is left

A retirement frees the client's numbers, which were the only record of the files sent with `--late`. Another client number was considered, and would pay again any such file that is past retention. The ledger cannot know which those are, so the command refuses, and says to make a new file of the rows.
[`client_that_rules_4_retired_bars_every_late_file`](../../../check/cases/client_that_rules_4_retired_bars_every_late_file.py) is expected to fail.

## Test

[`quoted_text_between_amount_and_payee_refuses_a_file`](../../../check/cases/quoted_text_between_amount_and_payee_refuses_a_file.py) and [`one_retired_client_bars_every_late_file`](../../../check/cases/one_retired_client_bars_every_late_file.py).
