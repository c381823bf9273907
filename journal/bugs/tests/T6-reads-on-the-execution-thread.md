# T6: a test of a member's reads failed now and then

**Status:** fixed.

## How it showed

The audit saw `a_members_reads_take_little_of_the_execution_thread` fail once, with 0.215 cores against a limit of 0.2. Once the tree of proofs for [S6](../security/S6-admitted-exposures.md) had made execution dearer,
it measured 0.20 to 0.25, so a member's reads were given a twentieth of the thread where they had a tenth. It then failed in CI with 0.202.

## Cause

There were two causes.

- **The test was wrong.** It put one limit on the sum of the attacker's share, which has a budget, and the honest load's, which has none. The same honest load took from 0.06 to 0.13 cores on one machine within half an hour.
  The test assumed that a busy machine never makes a thread take more CPU time, which is false where cores share caches.
- **A read was charged for too little.** The member paid for the look at the state, but not for waking the execution thread and sending the result. Its reads took up to 0.067 cores, where the guide promises a twentieth at most.

## Fix

Each look now also costs its member 10 µs of that thread's time.

The test spares one follower from the attack. That replica executes the same blocks at the same time, so the difference is the attacker's share. It must be under 0.1 cores. The old test allowed the attacker 0.13
when it was written, since the honest load then took 0.07.

| The attacker's share, on a busy machine | Cores |
|---|---|
| With an attack that reads nothing (the measurement's own error) | 0.007 to 0.023 |
| Before the fix | 0.040 to 0.067 |
| After it | 0.025 to 0.045 |
| With looks not charged at all, which fails the test | 0.175 to 0.213 |

On a quiet machine, four runs measured 0.060 to 0.069 before the fix and 0.051 to 0.058 after it, with the measurement's error. The honest load took 0.10 to 0.13.
Charging the measured time of the reply did not help, since most of the cost is in going to sleep and waking.

## Test

The test itself, in `crates/lab/tests/attacks.rs`, and `waking_another_thread_is_charged_however_little_it_does` in `crates/server/src/budget/cpu.rs`.
The unit test was seen to fail with `WAKING_COST` taken out of `spend_weighted`, and to pass with it.

## Cost

One member gets at most 5,000 reads of the state a second from each replica. In the test, a member who reads as fast as it can got half as many as before.
