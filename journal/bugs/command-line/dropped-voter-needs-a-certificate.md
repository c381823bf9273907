# A voter that 0.2.0 had dropped needed a certificate

**Status:** fixed. The operator must repeat the drop.

## How it showed

In an independent test of upgrades, `retire-authorities` told the operator to certify and restart a machine that had been shut out.

## Cause

The command [counts released voters](released-voter-has-no-certificate.md) unless `authority/dropped-replicas` lists them, and 0.2.0 never wrote that file.

## Fix

For a released voter, the error and the runbook say to repeat `roster change --drop`, which notes the key. The command works offline, so it cannot ask the ledger itself.

## Test

[`voter_that_the_previous_release_dropped_needs_a_certificate`](../../../check/cases/voter_that_the_previous_release_dropped_needs_a_certificate.py) follows that advice.
