# The simulator's operator corrects the clocks, and its check of recency is exact

**Status:** checked by a second reader, from the diff.

**Summary:** The simulator demanded progress in one stall that the guarantees allow, and now follows the runbook for it. Its check that a replica is as current as it claims is stricter.

## Mistimed blocks

A fifth of the seeds may set every clock wrong, and healing did not set them right. The guarantees say that a majority of wrong clocks can stall the ledger, and [seed 19476](../../bugs/consensus/H18-votes-withheld-after-clocks-are-right.md) met that.

The operator in `crates/sim/src/nemesis/mistimed.rs` acts only if all of these hold:

- The storm is over, and no block has become final for 4 s.
- A voter has refused a block's times. That still fails the seed, unless a majority of the clocks has been wrong.
- A block that is not final moves the date ahead by over 90 s.

It corrects the clocks, and 4 s later sets them apart, as the runbook says. The limits of 15 and 30 s are unchanged, and include that time. No other seed changes its course.

## Doubt about the date at followers

The operator corrected the clocks only if the leader doubted the date. In a run with many more clock faults, two of three clocks agreed on a date over a day ahead, and the leader was cut off from one of the two.
Only the followers refused payments, as the guarantees say they must. The operator now also acts on a follower's doubt, if the clocks that it hears agree on such a date.
A real operator would not have been told, so KestrelDateInDoubt and `kestrel status` now cover followers too.

## Recency

A replica that claimed to be current as of some moment had to hold what clients had been told by the last review before it, up to 100 ms earlier.
It must now also hold all that was final at any voter before that very moment, unless a restored machine runs. In `restored-memory` seed 1005147 one forgot a final block with 20 ms of its memory, and no peer could tell.

## Restored machines

- Seed 1005014 restored a process that was shutting down, and never ended it. It now ends a second later, as after any other drain.
- The plot that no peer can notice is meant for a follower. In seed 1005107 that follower won an election in the 12 ms that it lost, and won the same term again. That is within the stated limit, and the plot is now called off in that case, as it was for a replica that led already.
- A restore is called off if a peer has rebooted since the snapshot. In seed 1005552 a peer could write nothing beside its boot marker, and so restarted with no reading of any clock. That now counts as a reboot.

Seed 1005770 still failed when this was written, by the older check of recency too. Its machine lost 15 ms and a block that it had signed, and no peer could tell. In seed 1006179 a restored leader heard no peer until it had sent its forgotten heartbeats again, and later stopped as diverged. Its timers were exact, so we infer that those were the same to the nanosecond. Both are the stated limit, which two of about 1,400 such seeds met.

## A second reader's verdict

The check of recency is stricter, and while a restored machine runs it is the old one. Acting on a follower's doubt follows the runbook, and needs clocks that agree on a date over a day ahead.

**The operator makes the demand for progress weaker,** but only in the stall that exception E28 names. Its three conditions are as stated, and safety is judged as before. Another cause of a stall would be excused
only if it met all three and ended when the clocks were set. Before, that seed was expected to fail, and now no seed may.

**Two of the three changes for restored machines are not as strict.** Each calls off a fault on which a seed had failed. Both lie within exception E16, which was widened for the last, and the changelog says so.
No test that is expected to fail keeps those two histories, or the two seeds that still fail.
