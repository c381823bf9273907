# A file of one row was not paid over a thin line

**Status:** fixed.

## How it showed

An independent test of the clients and files sent one row at 128 kbit/s, from an account with 1,000 payments. No run paid it, although 0.2.0 does.

## Cause

A first run reads the statement, and asked for 1,000 entries at once. The client gave up on each replica before that page had arrived.

## Fix

Pages begin at 32 entries, and double while they arrive quickly.

## Test

`check/cases/one_row_is_not_paid_over_a_thin_line.py`.

## Cost

A long statement takes four more round trips. A thin line must still carry up to 10,000 entries, which is about 1.2 MB.
