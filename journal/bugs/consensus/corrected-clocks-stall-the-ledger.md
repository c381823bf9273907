# Clocks that were ahead and were corrected stalled the ledger

**Status:** fixed, but for voters that restart meanwhile or never hear those clocks.

Simulator seed 19476 found this, and a test of the known issues repeated it on real processes. With three replicas down, the leader cut a block while all clocks were an hour ahead. It arrived after their correction, so the voters took it for a stolen leader's. No other replica could be elected.

Each voter now remembers the latest date on which it saw a majority agree, and carries it forward. It accepts blocks up to that date, if their elapsed time is what an honest leader could give them. A thief cannot make four clocks agree.
The memory lasts through any stall, and then until blocks have become final in five separate minutes. The cost is that a thief who leads in those minutes can use the clocks' error too.

A voter that restarts has forgotten that date, and still needs the runbook. We rejected two ways around that. To accept every inherited block ends the defence, since a thief inherits its own.
To judge a leader only by a majority of the other clocks would never stall a bare majority. But a thief could then pass its block to one honest replica, and have that one elected.

The tests are `corrected_clocks_stall_the_ledger.py` and `a_block_from_clocks_that_were_all_ahead_is_accepted_after_their_correction`.
What remains is shown by `voters_that_restart_after_the_correction_refuse_that_block_until_no_four_agree`, and the simulator's operator still follows the runbook for it.

No restart is needed if the clocks are ahead so briefly that a voter never hears a majority of them. Plain seed 914085347 [shows that](../../reviews/new-seeds-of-release-0-4.md), in `every_seed_that_is_known_to_fail_still_does`.
