# An overload moved the lead from replica to replica

**Status:** fixed.

## How it showed

[Runs on separate machines](../../measurements/the-limits-on-seven-machines.md) found it. With two million operations a second offered, the lead moved four times in 36 s, and each move had the gateways send their backlogs again.

## Cause

A leader handed over once it had lagged far more than the median replica for a second. Under that overload the disks took turns at syncs of up to 1.7 s, and leading adds work, so each leader soon met the rule.

## Fix

While it has a queue, a slow leader makes way only if it has hung, or if most followers' executors could do twice what it orders. Once most gateways have been late for 1.5 s, under whichever leaders, only
[fitness](../../decisions/unfit-leaders.md) moves the lead, and that waits three times as long for each leader that did no better. A leader that hangs in such an overload therefore stays for 2 s or more, in place of 200 ms.

The fix was not run on separate machines under overload.

## Test

The scenario `an_overload_in_which_every_leader_lags_moves_no_lead`.
