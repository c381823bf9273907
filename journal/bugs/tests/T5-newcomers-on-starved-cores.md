# T5: two tests of attacks fail on a starved machine

**Status:** open.

## How it showed

The audit saw `floods_of_connections` and `strangers_who_hold_calls_open` fail once in six runs, on two cores. It recurred in one run of five beside two busy loops: two of twelve newcomers did not get in within 120 s.

To repeat it, confine the tests with `taskset` to two cores that busy loops also use. Our machine was heavily loaded besides, so a quiet one may need more loops.

## Cause

The thread that makes handshakes had 0.09 cores, and a newcomer shares it with up to 2,048 strangers.
In three more runs we timed each try. One took 80 ms as the attack began, and up to 5 s, which is all that the test gives a try, once the strangers had gathered. The failing run was not timed,
so this cause is likely but not proved. The attackers ran on the replicas' own cores, which a real attacker cannot do.

Later we traced each poll of each stranger's connection, on two cores with two busy loops. No run failed, but a newcomer took up to 52 s. The traces showed two causes.

**A preemption made a newcomer linger.** A newcomer may use 2 ms of CPU time, and then waits behind all the strangers that have shown no key. Its polls were timed by the budgets' clock, which can charge up to 2 ms too much
for a poll that is preempted. Most members were charged under 1 ms in all, but 2 of 22 were charged their whole allowance. Strangers that lingered waited seconds for a turn.

**A starved thread never uses up its budget.** Handshakes are paced only while they take over 0.45 cores, and the thread had 0.06. So the attackers' all began at once, and one step of a handshake waited 4.4 s.
The test's newcomers send no token and share the attackers' address, so nothing tells them apart.

## Fix

A newcomer's allowance is now counted by the thread's own clock, which costs two system calls for each of its polls. The second cause remains, and the gain in these two tests was not measured. No limit, time or load of the tests was changed.

## Test

`a_newcomer_lingers_for_the_cpu_time_that_it_used_and_not_for_a_preemption` holds the first cause. The second has only the two tests themselves, in `crates/lab/tests/attacks.rs`. They pass on a machine that is not starved, so they cannot be marked as expected to fail.
