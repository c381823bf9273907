# C10: A logbook's star counts again after its mark is lost

**Status:** fixed.

## How it showed

This was run with the Python client on the stand-in ledger. The Rust client has the same code, which was only read. The test passes without the fix to [C5](C5-mark-that-was-never-sent.md).

1. Two copies of a logbook each send a binding under the same number. The first copy's reaches only a deposed leader. The second copy's is final, and it pays an invoice. A backup is made.
2. A recovery keeps the deposed leader's log. The first copy opens, sends its mark and writes its star.
3. A second recovery loses that mark. The first copy opens again, and writes no new star.
4. The backup is restored without its history. The first copy believes its star, and pays the invoice again.

## Cause

In step 3 the opening writes the ledger's sum into the stamp as the earlier one, although the stamp had dropped that sum before the star was written. But two logs with the same marks can differ, if one is a deposed leader's.

## Fix

In both clients, an opening keeps the earlier sum only if the old stamp vouched for the stars. One form remained, and is fixed as [C12](C12-repeated-opening-takes-a-sum-back.md).

It costs a sole holder one rare refusal: a recovery loses its mark, its next mark is never recorded, and it is next opened after another recovery, with its last binding past retention.

## Test

`test_a_star_does_not_count_again_once_its_mark_is_lost` in `clients/python/tests/test_marks.py`.
Rust has only a unit test of the rule, `a_stamp_does_not_take_back_a_sum_that_it_has_dropped`.
