# The repeat of a change of the roster exited with 1 in an outage

**Status:** fixed.

## How it showed

It was listed among the known issues, with no test. With no majority, a repeated `observer add` failed like a command that is refused, although its first run had settled.

## Cause

These commands read the roster before they send anything, and a read without an answer was a plain failure. They need no number, so they cannot tell a repeat from a first run.

## Fix

A change that the ledger does not answer exits with 5, and says to run the same command again. Listings and `--propose` change nothing, and still exit with 1.

## Test

[`repeated_change_of_the_roster_fails_in_an_outage.py`](../../../check/cases/repeated_change_of_the_roster_fails_in_an_outage.py).

## Cost

A first run in an outage exits with 5 too, although it sent nothing.
