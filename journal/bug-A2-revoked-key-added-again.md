# A2: After a recovery, `member keys add` put a revoked key back in force

## How it showed

The operator gave a member a second key, which leaked and was revoked. A recovery lost both commands. The operator followed the runbook and revoked the key
again, which was refused since the ledger no longer knew it. When the operator then asked for a new key, the command said "settled", and the leaked secret could pay.

## Cause

The new key got the same id, and so the same file by default. If that file exists, `StoredKey::read_or_make` in `crates/cli/src/member/administer.rs` adds the
key that is in it, and does not say so. That is meant for a repeat, or for a key that the operator names. It takes only that the file was not deleted. By reading, `member add` does the same.

## Fix

Not yet fixed. The command could refuse a file that exists, unless the operator has named it or gives a number to repeat.

## Test

`revoked_key_is_added_again_after_recover.py` in `check/cases` is expected to fail.
