# A search by id listed one return twice

**Status:** fixed.

## How it showed

An independent test of the rules found that a return which had its payment's own id was listed twice to both parties, so 400 read as 800.

## Cause

Such a return is indexed under two payers, and the search took only matches of one payer for the same.

## Fix

A search gives each place once. The operator is shown it as its sender sees it.

## Test

[`return_under_its_payments_id_is_found_twice.py`](../../../check/cases/return_under_its_payments_id_is_found_twice.py) fails on 0.2.0, and holds now.

## Cost

There is none.
