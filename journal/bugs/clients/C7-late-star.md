# C7: A late thread of a Python logbook wrote a lost binding's star under the new stamp

**Status:** fixed.

## How it showed

One thread was held up with the answer to a binding that a recovery then lost. It went on while a second thread was sending the mark, and both then timed out. A copy paid an invoice under that number.
Past retention the first file paid it again. This was run on the stand-in ledger. The Rust logbook has one task for all this, and so has no such race.

## Cause

`_open` writes the stamp before `_known` is replaced. Until then, `_learn` takes what another thread knew of the old timeline, and writes its star.

## Fix

What a thread knows now includes the stamp's sum under which it was checked. `_learn` writes no star if the stamp has another by then.

## Test

`test_the_late_answer_to_a_lost_binding_leaves_no_star_that_counts`. The Python tests are in `clients/python/tests/test_marks.py`.
