# On replicas of 0.2.0, `open` revokes the key that replaced a named one

**Status:** fixed. What remained needed a replica of 0.2.0, which [no longer runs beside this release](../../decisions/end-of-rules-2.md).

## How it showed

An independent test of the fixes to recovery named a lost bearer key's file with `--revoked`, and made a replacement, which got the same id.

## Cause

Those replicas give no fingerprint, so the key with that id is taken for the listed one.

## Fix

When the command line adds a key that has the id of a listed one, it records that block's term and height in `revocations`. If the replicas give no fingerprint, `open` leaves out each listed key whose replacement's block the serving timeline has kept.
One chain never gives an id twice, so the listed key cannot be in force there. If another recovery loses that block, the record no longer counts.

Leaving every unidentified key in force would also leave a leaked key that is truly back. Skipping the listed ids would not help a key from `--registration`, which brings its own id.

## Test

`check/cases/open_revokes_the_key_that_replaced_a_named_one.py`, and `a_replacement_counts_only_in_a_timeline_that_has_kept_it` in `crates/cli/src/revocations.rs`.
`open_revokes_a_replacement_from_another_directory.py` shows what is left, and is expected to fail.

## Cost

Adding a key reads `revocations`, which has one more kind of line. If the key's id is listed, it also reads one header.
