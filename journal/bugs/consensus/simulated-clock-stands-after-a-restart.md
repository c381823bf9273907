# The simulator restarted a paused machine with its clock still standing

**Status:** fixed.

A run of new seeds found this in seed 2077487. The new process ran while its raw clock stood still, so its peers rightly accused it, and the oracle blamed it for giving up blocks.
A start now ends the machine's pause. No draw changed, and the product was not at fault.

The test is `a_machine_that_restarts_during_a_pause_has_a_running_clock`.
