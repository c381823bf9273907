# A payment that had waited too long was told to check its clock

**Status:** fixed.

## How it showed

After an overload on seven machines, 298,742 requests ended with the advice to check a clock that was right.

## Cause

A payment keeps the date of its first sending, and is mistimed 45 s later. The message named only the other cause.

## Fix

After a wait of 30 s or more, the clients say that the request waited too long. The gateway's own message names both causes. Under rules 5 an answer to an open offer is no longer mistimed with the payments before it.

## Test

`a_payment_that_is_mistimed_after_a_long_wait_does_not_blame_the_clock`, in Rust and in Python.
