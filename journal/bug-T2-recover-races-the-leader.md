# T2: tests of `kestrel recover` raced a survivor that still led

## How it showed

`ways_out::a_damaged_log_is_mended_after_a_recovery_as_before_it`, and others with the same set-up, failed one run of seven in the audit.

## Cause

`lose_disks` started the empty replicas within milliseconds of killing the old ones. If the survivor was the leader, it had not yet stepped down, and ordered
their barriers. `recover` stops if a log grows after it has looked, and says to run it again. That is right, since the operator confirmed what the disks
held before. The tests demanded success at the first try.

## Fix

When it takes a majority's disks, `lose_disks` waits until no survivor leads. The tests' demands are the same.

## Test

The race now has a test of its own, `a_recovery_that_races_the_surviving_leader_loses_nothing`, in which the survivor is always the leader. The command may stop
once, and only with the advice to run it again. It must then succeed, and lose nothing. That test and the one above passed 25 runs of 25 on a busy machine.

## Cost

None.
