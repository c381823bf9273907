# `--cut` could keep a restored leader's rivals in place of acknowledged blocks

**Status:** fixed.

## How it showed

A reading of the fixes to recovery suspected it. It was not reproduced with a restored machine.

## Cause

`recover` ranks logs by term and height, so that of a leader with [rivals](restored-leader-keeps-rivals.md) can be the best. A recovery round compares their bytes, and the leader then gives them up. But a cut comes before that round, and replaces the true blocks on the other disks with copies of the rivals.

## Fix

Before it cuts, the command compares the best log with the blocks that are not final on every other disk. Other bytes under one id stop it, and it says which disk to set aside.

## Test

`no_log_is_cut_while_another_holds_a_rival_of_its_blocks`. It makes the two logs differ with two orders, since no test can restore a process's memory.

## Cost

A cut reads the end of each log, and not only of the best.
