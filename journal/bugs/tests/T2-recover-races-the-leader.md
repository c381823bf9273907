# T2: tests of `kestrel recover` raced a survivor that still led

**Status:** fixed.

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

## The same race in a case

`joiner_honours_the_key_of_an_earlier_closing.py` also started two empty replicas beside a survivor that might lead. Replica 0 nearly always does, so this was found by reading. With the survivor made the leader,
one run of 12 ended with "0 of 3 replicas have been told". The case now waits as `lose_disks` does, and passed 60 such runs of 60.
