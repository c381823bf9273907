# Retiring a wide span of clients barred every late file

**Status:** fixed. From rules 5 on the ledger [keeps the number](sound-files-that-are-refused.md) too.

## How it showed

An independent test of the clients found it. After `retire-clients` up to 2^53 - 1, `--late` was refused for ever, and for a false reason.

## Cause

Late runs are recorded under the client number 2^53 - 2.

## Fix

The command keeps that number, which takes one more retired span. If it has been retired, `file send` says so and advises a new file.

## What was tried or ruled out

Paying without that record would let a late file be paid again past retention.

## Test

[`retired_clients_bar_every_late_file`](../../../check/cases/retired_clients_bar_every_late_file.py).
