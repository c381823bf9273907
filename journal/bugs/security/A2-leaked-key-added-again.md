# A2: After a recovery, `kestrel member keys add` put a leaked key back in force

**Status:** fixed.

## How it showed

A key was added, leaked and revoked, and a recovery lost both the addition and the revocation. The operator then made the member a new key. The command said "settled", and the leaked secret worked again.

## Cause

The next key id was the same as before, so its usual file existed. The command took any file there for that of an interrupted run, and added the key in it. `kestrel member add` did the same.

## Fix

The command keeps its number in a file `NAME.pending` beside a new key, until the ledger has answered. It uses a key file at the usual place only if it runs under that same number, with no recovery or restore between.
Otherwise it fails, and says to name a file with `--out`.

## Test

`a_new_key_is_not_the_one_whose_revocation_was_lost` in `crates/cli/tests/operating`, and `check/cases/revoked_key_is_added_again_after_recover.py`, which first showed it.

## Cost

A run that was killed before it printed its number is repeated with `--out`.
