# T4, T5 and T6: tests that fail on a starved machine

## How it showed

The audit saw the `uneven_retention` tests fail once in seven runs (T4), two of the `attacks` once in six on two cores (T5), and
`a_members_reads_take_little_of_the_execution_thread` once, with 0.215 cores against a limit of 0.2 (T6).

To repeat T4 and T5, confine the test with `taskset` to two cores that busy loops also use. Our machine was heavily loaded besides, so a quiet one may need more loops.

## Cause

**T4 is a fault of the system: its timeouts do not grow with the delays of a cluster whose machines are all starved.** Beside eight busy loops, all five tests failed with no answer for 120 s,
and one cluster went through 52 terms. With `tuning.election_timeout_ms = 3000` and nothing else changed, four passed, and the fifth reached its last step. By reading:

- A leader steps down if it has not heard a majority within the election timeout and a slack. The slack is at most 270 ms, and follows only the replicas' own lag.
- A peer counts as live for a fixed 210 ms, and is suspected once its heartbeat is 150 ms late at most.
- Only the wait for an election's outcome doubles, and the new leader's first message resets it.

The fifth test then waited in vain for one replica to call a payment too old, and that replica referred to its peers instead. By reading, the test is at fault there. It assumes that all replicas drop the same
segments, and in so long a run they can differ. A replica rightly refers to a peer that keeps older blocks than it does.

**T5** recurred in one run of five beside two busy loops: two of twelve newcomers did not get in within 120 s. The thread that makes handshakes had 0.09 cores, and a newcomer shares it with up to 2,048 strangers.
In three more runs we timed each try. One took 80 ms as the attack began, and up to 5 s, which is all that the test gives a try, once the strangers had gathered. The failing run was not timed,
so this cause is likely but not proved. The attackers ran on the replicas' own cores, which a real attacker cannot do.

**T6** did not recur. Seven runs measured 0.07 to 0.12 cores, also beside busy loops and beside loops that flush the caches. The margin is thin: the attacker's budget allows 0.1, and the honest load,
which has no such cap, took 0.07. A machine on which that load costs half as much again could pass 0.2.

## Fix of T4

A replica notes each silence for which it would have taken a peer for gone, once that peer speaks again. If no majority is free of three such silences in ten seconds, it adds twice their length, up to 3 s,
to the timeouts for a peer, for a leader and for an election. One outage or two add nothing, nor does a slow minority. Who may vote for whom is unchanged.

At first the addition was doubled with the wait for an election's outcome, so a network that had flapped was left without a leader for up to 35 s. It is now added once, and only while it applies
(`a_network_that_has_flapped_leaves_no_long_wait_for_an_election`).

## Test

`a_cluster_whose_machines_are_all_starved_makes_progress`, in `crates/replica/src/recovery/tests/starved.rs`. Each replica waits half a second on average for the processor.
Without the fix, no block becomes final for over 15 s on 14 of its 32 seeds. With it that happens on none, and on 32 other seeds the longest stall is under 10 s. At an average wait of 0.8 s, one of those reaches 15 s.

## Still open

T5 and T6. No limit, time or load of any test was changed.

## Two more tests that failed once under load

**`naming_an_older_backup_too_does_not_drop_the_history_of_a_whole_one`** raced the first snapshot, which is saved in the background. Until one is, a recent backup rightly begins at the genesis, and the test demanded
that it begin later. With each snapshot delayed by 5 s the test failed in that way. It now waits until every replica has saved one, and passes with that delay. The output of the first failure was not kept, so we cannot be sure that it was this one.
Busy loops alone did not cause it in 24 runs.

**A replica of a backup test exited with 75,** and its log was not kept either. That code means that a port or the data directory is taken, or that the certificate is not valid by the clock. We found no way for these tests to cause that themselves.
They claim their ports by a convention (`crates/lab/src/cluster/ports.rs`), which a script with fixed ports does not follow. Such a script on the same machine is the likely cause. CI runs its own in separate network namespaces.

## Cost

While a majority is starved, and for ten seconds after, a leader that hangs is noticed up to 3 s later.
