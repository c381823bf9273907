# W7: after a recovery, a lost payment's receipt still verified

**Status:** stated limit. The bug is fixed for a profile from after the recovery. An offline check with an older one cannot know of it, and `kestrel verify --online` can.

The other half of W7, cursors from before a recovery, has a page of its own.

## How it showed

After `kestrel recover`, `kestrel verify` called the receipt of a lost payment valid, and so it did another receipt for the very same place.

## Cause

A recovery keeps the cluster's keys, and the verifiers checked only the signatures. The profile did not say what had been given up.

## Fix

`kestrel recover` writes the new timeline into `cluster.toml`, and says to hand that out. With such a profile, the Rust and Python verifiers and `kestrel verify` take a receipt or
a proof of a balance only if its header is final in that timeline. [receipts.md](../../../docs/receipts.md) gives the rule. A backup is checked as before, since the operator may
choose to restore one that holds more than the recovery kept.

## Test

`after_recovery::the_new_profile_refuses_the_receipt_of_a_lost_payment`, in `crates/cli/tests/operating`, and
`test_a_profile_with_a_timeline_takes_only_what_was_kept` in `clients/python/tests/test_client.py`.

## Cost

The profile has a new, optional table. Members need the new profile after each recovery: one that names an earlier recovery's timeline refuses the receipts of a later one.

## Review

A review found that a recovery after a restore refused the restored receipts, whose terms are the old cluster's. Such a header now passes this check
(`a_recovery_after_a_restore_keeps_the_receipts_from_before_both`). It also found that the Python verifier refused some kept headers that the Rust one took. Both now have one rule.

## Still open

A verifier that keeps a profile from before the recovery still takes a lost payment's receipt. That has no fix: it works offline, and neither of its inputs has changed.
`a_profile_from_before_a_recovery_refuses_the_receipt_of_a_lost_payment` is expected to fail.

The calls that ask the cluster do not have this fault, whatever their profile. None of them takes a receipt: they fetch one by its place, and a replica answers only while it is in touch with a
majority. `no_replica_gives_the_receipt_of_a_lost_payment_again` shows that, also for a replica that comes back with its disk from before the recovery. It needed no change.
