# The archiver never read its new signing key

**Status:** fixed.

## How it showed

An independent test of the operator's tools replaced the archiver's key and required signatures. The floor stood until a restart.

## Cause

Only a failed fetch made it reread the key, and the old one could still read.

## Fix

A failed request to raise the floor does so too.

## Test

`check/cases/archiver_never_reads_its_new_signing_key.py`.

## Cost

None.
