# A key's own revocation is never listed if its answer is lost

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. A key revoked itself and got no answer. The second run was not accepted, and the key paid after a restore.

## Cause

A second run listed a key only on `unknown_key`, which a revoked key is never told.

## Fix

A command that was to revoke its own key lists that key when it is not accepted.

## Test

`check/cases/own_revocation_without_an_answer_is_never_listed.py`.

## Cost

If the key was turned away for another reason, the next `open` revokes it, as its holder had asked.
