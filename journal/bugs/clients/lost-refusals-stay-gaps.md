# A logbook could not pay again what a recovery had lost

**Status:** fixed.

## How it showed

An independent test of the clients sent 10,000 names, of which every second one was refused, and had a recovery lose them all. On every rerun, 904 acknowledged payments stayed over bound, and so did the member's other payments.

## Cause

A logbook never sends a refused name again. So the number of each lost refusal stayed a gap, until the member reached its limit on ranges.

## Fix

If a refused name's number is unused, both clients send a transfer of zero under that number and the name's id, and report the refusal from the file. The id keeps the ledger's checksum right. [The operator's logbook fills nothing](filler-forbids-a-daily-key.md).

## Test

[`logbook_cannot_repay_what_a_recovery_lost.py`](../../../check/cases/logbook_cannot_repay_what_a_recovery_lost.py), and `a_logbook_fills_the_number_of_a_lost_refusal` for Rust. [Two tests changed](../../reviews/changed-tests/filled-refusals.md).

## Cost

Each lost refusal costs one request, which the feed shows as refused. A client of 0.2.0 that opens the file afterwards does not recognise that request.
