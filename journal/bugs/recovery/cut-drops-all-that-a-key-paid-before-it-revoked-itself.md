# A cut drops all that a key paid before it revoked itself

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. A key paid, added its successor and revoked itself. The cut that `recover` advised dropped that payment, the new key and the new key's payments.

## Cause

The command listed the final blocks after the revocation, when its key could no longer read a header.

## Fix

A command that is about to revoke its own key lists the final blocks first.

## Test

`check/cases/cut_drops_all_that_a_key_paid_before_it_revoked_itself.py`.

## Cost

Such a revocation waits for those reads, for at most two seconds.
