# A day that was never closed was called too old

**Status:** fixed.

A review of the known bugs found this. Two days were closed late, and the date between them was skipped. Once any history was past retention, that date was `too_old` and not `not_found`.

The search judged only by whether the date had begun before the floor's block. It now also reads the next retained close, which names the one before it.
That costs up to 31 searches of the index and one block, for a date that is not found. A date that lies more than 31 days before the next close is still called too old, since the search must have a bound.

The test is `skipped_day_between_retained_closes_is_too_old.py`.
