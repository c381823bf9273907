# The status of a bank's own old payment was "not found"

**Status:** fixed.

## How it showed

In two storms of an independent test, a connector that prefers observers answered 404 for a settled payment just below the floor.

## Cause

While the observer was indexing, a voter called the search for the bank's own payment too old. The observer then answered the search for other payers, and its "not found" replaced the first error.

## Fix

The first error stands unless the second search finds something.

## Test

`status_of_a_paid_uetr_is_not_found_beside_an_observer.py`.
