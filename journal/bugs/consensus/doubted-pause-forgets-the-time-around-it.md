# A leader that doubted its pause also forgot the time before and after it

**Status:** fixed.

The simulator found this. Rules 3 changed every header, and so the course of every seed. In seed 10022 a block then counted no time, although its leader had run for 614 ms since its log last changed.

The leader had been paused for 1.2 s, and the only peer in touch had no earlier reading of its clock. A gap that is not borne out set the age of the last block back to zero.
That discarded all the time since that block, which is up to a minute on an idle ledger, and all the time that the replica had waited for a peer. Holds were late by as much.

Now only the doubted readings are left out. The time before and after them was counted in short steps, which are believed at any other time too, so no hold can end sooner than it could before. The fix costs nothing.

The first guess was that this was [H20](H20-catch-up-counts-as-a-lead.md) again, but no wall clock was at fault in the trace. The pause itself is still forgotten: see `paused_leader_forgets_the_pause_of_a_hold.py`.

The test is `a_leader_counts_the_time_around_a_pause_that_it_doubts`.
