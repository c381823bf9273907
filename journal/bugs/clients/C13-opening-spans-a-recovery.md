# C13: An opening that spans a recovery writes a star under the old stamp

**Status:** fixed.

## How it showed

1. Two copies of a logbook each send a binding under the same number. A's reaches only a deposed leader. B's is final, and B pays an invoice. A backup is made.
2. A starts to open, and reads the timeline and the used numbers.
3. A recovery keeps the deposed leader's log. A's lookup of the binding is answered only now, so A finds its own, and writes its star.
4. The backup is restored without its history. A believes its star, leaves its [pledge](M3-star-against-a-binding.md), and pays the invoice again.

The Python client paid twice on the stand-in ledger, and on three real replicas, where the two logs of step 1 were made from copies of the replicas' directories.
The Rust client paid twice on three real replicas too. The bug is older than the pledge.

## Cause

A lookup names no timeline, and the opening did not check that it was answered in the timeline of the first read. No mark is due in that one, so it sends nothing that the fence would refuse.
The star is thus written under a stamp whose sum belongs to a log with B's binding. The opening after the recovery finds the star already there, and so keeps that sum as the earlier one.

## Fix

In both clients, an opening that has found a binding asks for the timeline again before it writes a stamp or a star, and starts again if that has changed. That costs one more linearizable read.
Both clients then refuse A in step 4.

## Test

`test_a_binding_from_after_a_recovery_gets_no_star_from_before_it` in `clients/python/tests/test_overtaken_opening.py`.
The Rust test of that name, in `crates/cli/tests/operating`, runs on three real replicas. A proxy holds the lookup until the recovery is over, and a plain request stands for the deposed leader's binding.

Random histories were run with the Python client on the stand-in ledger, from step 1 on and with many recoveries between reads. Without the fix, 18 of 100,000 paid twice or shared a number. With it, none of 260,000 did.
