# A test lost its disks before its change of the voters was ordered

**Status:** fixed.

`a_recovery_completes_a_change_that_only_the_last_disk_holds` failed once in CI, and 4 times in 100 runs on three busy cores.

The test jams two of three disks, sends a change of the voters, and waited until the leader had a durable block that was not final. That is also true of an earlier block that is still on its way.
The test then dropped its request, and `recover` rightly found no change: in all four failures the surviving log ended at its final height.

The first guess was that `recover` had missed the handover while the new voters restarted. Its table of the disks refuted that.

The test now waits until the leader's window is at least as large as the roster, and all of it is durable. It then passed 150 runs on the same cores.
