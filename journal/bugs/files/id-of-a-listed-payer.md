# Release 0.2.0 paid this release's file again

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. A pain.001 named its payer by a listed number beside a BIC, and each release paid it once.

## Cause

The [fix of listed accounts](listed-account.md) changed the paying account, which is part of the id.

## Fix

The id has the settlement account, as in 0.2.0, and the transfer has the listed one. Whichever release comes second gets a conflict.

## What was tried or ruled out

Seeking the old id guarded only one order of the two releases.

## Test

[`previous_release_pays_this_builds_file_again`](../../../check/cases/previous_release_pays_this_builds_file_again.py).
