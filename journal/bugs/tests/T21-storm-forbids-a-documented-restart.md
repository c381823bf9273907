# T21: the storm forbade a restart that the runbook describes

**Status:** fixed.

## How it showed

CI's `check/run --storm --seconds 60 --seed 1 --rate 500 --workers 1` failed once. Only the last lines of its report were kept, and they did not name the rule.
A seed fixes only a storm's first round, since later draws depend on timing. So the same command was repeated, and its third run broke "no replica mistakes a fault for a restore". Whether CI's run broke this rule is not known.

## Cause

The check was wrong. In one round, replica 6's wall clock was set back by an hour, and each of its six peers rebooted or lost its disk. None of them then had an earlier reading of its monotonic clock, and the wall clocks disagreed by an hour.
That is just what a restored machine sees, so it gave up its boot marker and restarted, as [the rule of doubt](../../decisions/doubt.md) and [the runbook](../../../docs/runbooks.md#paused-and-restored-machines) say. Payments settled again 2.2 s later, and every answer was right.

The storm's rule was older than the rule of doubt, and forbade every restart. The simulator's oracle had been changed with the product, and the storm had not, because few storms draw a wrong clock and so many reboots in one round.

## Fix

`storm/logs.py` judges each restart by its reason and by the faults of its round and the one before. It excuses two, and both only if a wall clock was wrong:

| Reason | It also takes |
|---|---|
| No peer in touch has an earlier reading | That the replica itself or four of its peers rebooted or lost data. A replica in doubt restarts only while it hears four peers, and any one witness among them would end the doubt. |
| The operator vouched for it while it was in doubt | That the replica rebooted, since the storm vouches for no other. |

This is stricter than the simulator, which asks only that some clock was ever wrong. The storm's faults, seeds and limits are unchanged.

A failed report now ends with the broken rules and their first evidence, a crash of clients is recorded with its exception, and `.ci/run` repeats the cause of each failed step in its closing lines.

## Test

`check/tests/test_storm_logs.py` demands that the rule objects to each of the seven other reasons after the worst round, and to these two with right clocks, with too few reboots, or two rounds late.

## Runs

All used the program of `aebb9ef3`, on a machine with a load average of 100 to 380. Most were more starved than CI's run, going by their timeouts.

| Command | Before | With this fix and [the Python client's](../clients/read-pings-a-closed-link.md) |
|---|---|---|
| The step `outside-storm` | 2 of 16 failed, one for each cause | 0 of 51 |
| `outside-upgrade` | | 0 of 7 |
| `outside-faults`, `outside-spread` and `outside-rotations` | | 0 of 4 |
| Storms of only reboots, lost disks, partitions and wrong clocks | | 0 of 6 |

No replica restarted itself in the 51, so this cause is rare, and a third is not ruled out. Three did in the last row, for want of a witness, and the new rule excused them. Two of those came from a scripted fault that reboots all six peers.

The 109 `INTERNAL` errors in CI's report were a false lead. In the three records that were searched, every such error said "Internal error from Core", which comes from gRPC's Python library and not from a replica.
