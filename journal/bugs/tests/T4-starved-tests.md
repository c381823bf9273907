# T4: a cluster whose machines were all starved made no progress

**Status:** fixed.

## How it showed

The audit saw the `uneven_retention` tests fail once in seven runs. [T5](T5-newcomers-on-starved-cores.md) and [T6](T6-reads-on-the-execution-thread.md) are other tests that failed on a busy machine.

To repeat it, confine the test with `taskset` to two cores that busy loops also use. Our machine was heavily loaded besides, so a quiet one may need more loops.

## Cause

**This was a fault of the system: its timeouts did not grow with the delays of a cluster whose machines are all starved.** Beside eight busy loops, all five tests failed with no answer for 120 s,
and one cluster went through 52 terms. With `tuning.election_timeout_ms = 3000` and nothing else changed, four passed, and the fifth reached its last step. By reading:

- A leader steps down if it has not heard a majority within the election timeout and a slack. The slack is at most 270 ms, and follows only the replicas' own lag.
- A peer counts as live for a fixed 210 ms, and is suspected once its heartbeat is 150 ms late at most.
- Only the wait for an election's outcome doubles, and the new leader's first message resets it.

The fifth test then waited in vain for one replica to call a payment too old, and that replica referred to its peers instead. By reading, the test is at fault there. It assumes that all replicas drop the same
segments, and in so long a run they can differ. A replica rightly refers to a peer that keeps older blocks than it does.

## Fix

A replica notes each silence for which it would have taken a peer for gone, once that peer speaks again. If no majority is free of three such silences in ten seconds, it adds twice their length, up to 3 s,
to the timeouts for a peer, for a leader and for an election. One outage or two add nothing, nor does a slow minority. Who may vote for whom is unchanged.

A first form of this caused [G1](../consensus/G1-no-leader-after-flapping.md).

## Test

`a_cluster_whose_machines_are_all_starved_makes_progress`, in `crates/replica/src/recovery/tests/starved.rs`. Each replica waits half a second on average for the processor.
Without the fix, no block becomes final for over 15 s on 14 of its 32 seeds. With it that happens on none, and on 32 other seeds the longest stall is under 10 s. At an average wait of 0.8 s, one of those reaches 15 s.

## Two more tests that failed once under load

**`naming_an_older_backup_too_does_not_drop_the_history_of_a_whole_one`** raced the first snapshot, which is saved in the background. Until one is, a recent backup rightly begins at the genesis, and the test demanded
that it begin later. With each snapshot delayed by 5 s the test failed in that way. It now waits until every replica has saved one, and passes with that delay. The output of the first failure was not kept, so we cannot be sure that it was this one.
Busy loops alone did not cause it in 24 runs.

**A replica of a backup test exited with 75,** and its log was not kept either. That code means that a port or the data directory is taken, or that the certificate is not valid by the clock. We found no way for these tests to cause that themselves.
They claim their ports by a convention (`crates/lab/src/cluster/ports.rs`), which a script with fixed ports does not follow. Such a script on the same machine is the likely cause. CI runs its own in separate network namespaces.

## Cost

While a majority is starved, and for ten seconds after, a leader that hangs is noticed up to 3 s later.
