# T5: two tests of attacks fail on a starved machine

**Status:** open.

## How it showed

The audit saw `floods_of_connections` and `strangers_who_hold_calls_open` fail once in six runs, on two cores. It recurred in one run of five beside two busy loops: two of twelve newcomers did not get in within 120 s.

To repeat it, confine the tests with `taskset` to two cores that busy loops also use. Our machine was heavily loaded besides, so a quiet one may need more loops.

## Cause

The thread that makes handshakes had 0.09 cores, and a newcomer shares it with up to 2,048 strangers.
In three more runs we timed each try. One took 80 ms as the attack began, and up to 5 s, which is all that the test gives a try, once the strangers had gathered. The failing run was not timed,
so this cause is likely but not proved. The attackers ran on the replicas' own cores, which a real attacker cannot do.

## Fix

None. No limit, time or load of the tests was changed.

## Test

The two tests themselves, in `crates/lab/tests/attacks.rs`. They pass on a machine that is not starved, so they cannot be marked as expected to fail.
