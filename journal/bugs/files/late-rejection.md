# A paid offer was reported as RJCT

**Status:** fixed.

## How it showed

An independent test of payment files found it. A rejection that came after the acceptance looked like one that took effect, and was counted as a repeat.

## Cause

The report mixed the offer's status with the request's.

## Fix

An answer is reported by how its offer has ended, and a refused one is no repeat.

## Test

[`late_rejection_is_reported_as_rejected`](../../../check/cases/late_rejection_is_reported_as_rejected.py).
