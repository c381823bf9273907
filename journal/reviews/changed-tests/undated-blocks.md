# The oracle of elapsed time, before a ledger's first date

**Summary:** A block without a date need count no time, and must have no open hold.

The oracle demanded that every block counts the time since the last. The guarantees promise that only for the sake of holds, and [seed 11577](../../bugs/consensus/block-counts-two-milliseconds-too-little.md) failed in a ledger that had no date, and so no hold.

The lower bound is now zero for a block whose date is zero. The oracle has a new demand in its place: no hold is open before or after such a block. So no hold can be later than the old oracle allowed. The upper bound has not changed.

The expected failures of a source that dies, of a catch-up through expiries, of a flood of details and of newcomers on a thin link are now expected to pass. Their bodies have not changed.

An independent check found it as strict for every hold. Only a block with no date is excused, the first dated block is not, and a hold in an undated block now fails the seed.
