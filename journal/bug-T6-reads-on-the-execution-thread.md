# T6: a test of a member's reads failed on a busy machine

## How it showed

The audit saw `a_members_reads_take_little_of_the_execution_thread` fail once, with 0.215 cores against a limit of 0.2. It did not recur in seven runs, which measured 0.07 to 0.12 cores, also beside busy loops and beside loops that flush the caches.
Once the tree of proofs for [S6](bug-S6-admitted-exposures.md) had made execution dearer, it measured 0.20 to 0.25.

## Cause

The margin was thin. The attacker's budget allowed 0.1 cores, and the honest load, which has no such cap, took 0.07. A machine on which that load costs half as much again could pass 0.2.

## Fix

A member's reads now get a twentieth of the execution thread, where they got a tenth. The test's limit, time and load are unchanged.

## Test

The test itself, in `crates/lab/tests/attacks.rs`.

## Cost

A member whose reads are dear is answered more slowly.

## What remains

The honest load still has no cap, so a machine that is slow enough can still fail the test.
