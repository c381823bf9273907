# A local time hid another customer's old payment

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. Release 0.2.0 paid one customer's message. Another's equal message, dated without an offset, was called settled.

## Cause

The payment's date was compared with the earliest moment that the message's could mean.

## Fix

For a made id from a settlement account, it is compared with the latest. So a true repeat of such a message that 0.2.0 paid that day is PDNG too.

## Test

[`local_time_hides_another_customers_old_payment`](../../../check/cases/local_time_hides_another_customers_old_payment.py).
