# The simulator's operator corrects the clocks, and its check of recency is exact

**Status:** not yet checked by a second reader.

**Summary:** The simulator demanded progress in one stall that the guarantees allow, and now follows the runbook for it. Its check that a replica is as current as it claims is stricter.

## Mistimed blocks

A fifth of the seeds may set every clock wrong, and healing did not set them right. The guarantees say that a majority of wrong clocks can stall the ledger, and [seed 19476](../../bugs/consensus/H18-votes-withheld-after-clocks-are-right.md) met that.

The operator in `crates/sim/src/nemesis/mistimed.rs` acts only if all of these hold:

- The storm is over, and no block has become final for 4 s.
- A voter has refused a block's times. That still fails the seed, unless a majority of the clocks has been wrong.
- A block that is not final moves the date ahead by over 90 s.

It corrects the clocks, and 4 s later sets them apart, as the runbook says. The limits of 15 and 30 s are unchanged, and include that time. No other seed changes its course.

## Recency

A replica that claimed to be current as of some moment had to hold what clients had been told by the last review before it, up to 100 ms earlier.
It must now hold all that was final at any voter before that very moment, which includes all of that.
