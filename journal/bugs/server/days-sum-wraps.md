# K39: A day's sums of payments wrapped around

**Status:** fixed under rules 3.

## How it showed

The design of business days noted it: two members that make 2^25 payments of nearly 2^63 each get wrong statements.

## Cause

A position keeps the day's sum in 88 bits, and nothing bounded it.

## Fix

Once a member has paid others 2^87 in a day, its payments, holds and offers of 2^46 or more are refused until the close. Smaller ones add at most 2^86, and what it has reserved at most 2^63. An ordinary payment costs one more comparison.

## What was tried or ruled out

A wider word would change the row's leaf, and make a position larger than a cache line.

## Test

`huge_payments_stop_before_a_days_sum_wraps_around`.
