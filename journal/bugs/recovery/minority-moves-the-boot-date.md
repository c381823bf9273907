# A minority of wall clocks moves a machine's boot date, and a later restore loses a payment

**Status:** fixed.

## How it showed

An independent test of the [majority of witnesses](../../decisions/majority-of-witnesses.md) put some wall clocks 30 s ahead while three replicas were down, and then corrected them.
A replica was restored by 30 s and met three rebooted peers. They bore it out, and an acknowledged payment's number settled again for another amount.

## Cause

The replica had saved a boot date that was 30 s late, so the right clocks showed no lost time. Its own wall clock and one witness's could move that date, and so could two witnesses' in small steps.

## Fix

Only a majority's wall clocks move the date. Fewer can renew it while it is still right by the machine's own, so that the allowance for drift does not grow beside one wrong clock.
If a sound clock drifts by over half a second in a bare majority that has a wrong one, that allowance grows until a majority agrees again.

## Test

[`creeping_wall_clocks_excuse_a_later_restore`](../../../check/cases/creeping_wall_clocks_excuse_a_later_restore.py), [`two_stepped_wall_clocks_excuse_a_later_restore`](../../../check/cases/two_stepped_wall_clocks_excuse_a_later_restore.py)
and `a_minority_of_wall_clocks_that_creep_does_not_move_its_boot_date`.
