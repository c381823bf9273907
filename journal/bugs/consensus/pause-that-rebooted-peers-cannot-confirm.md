# A leader forgot its pause if its peers had rebooted meanwhile

**Status:** fixed.

A test of the known issues stopped a leader for 30 s while its peers rebooted. A hold of 25 s was then confirmed and paid. Only the peers' raw clocks could bear a pause out, and a reboot starts those again.

The replica now keeps the doubted count beside the safe one. Whenever a majority of the wall clocks agree, it compares their date with the one on which they last agreed before the gap, and takes as much of its count as they confirm.
They never add to the count, and they are not asked if a peer that ran through the gap has contradicted it. So a hold can end early only if the raw clock and most wall clocks jump together while the peers restart.

The doubted count ends with the next block. We considered keeping it as a debt until the clocks agree, but a hold that is made in between would then end early. The fix costs nothing.

The tests are `paused_leader_forgets_the_pause_of_a_hold.py` and `wall_clocks_confirm_a_pause_that_rebooted_peers_cannot_and_add_nothing_to_it`.
