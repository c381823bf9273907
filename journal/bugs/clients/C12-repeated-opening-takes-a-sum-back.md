# C12: A repeated opening takes back the sum that a logbook's stamp had dropped

**Status:** fixed.

## How it showed

The steps are those of [C10](C10-earlier-sum-comes-back.md), but the mark after the second recovery times out once, and the logbook is opened again. After the restore, the copy paid an invoice that the other copy had paid.
This was shown with the Python client against a fake ledger. Rust has the same rule.

## Cause

The first opening rightly leaves the ledger's sum out of the stamp, and writes only the sum that the ledger will have with the mark. At the second, that expected sum vouches for the stars. So the ledger's sum is written as the earlier one after all.

## Fix

In both clients, an opening keeps the ledger's sum only if the stamp has that very sum.

## Test

`test_a_star_does_not_count_again_after_an_opening_that_is_repeated` in `clients/python/tests/test_marks.py`, and `a_repeated_opening_does_not_take_back_a_dropped_sum` in `crates/client/src/logbook/binder.rs`.
